"""A record reaches a client after its delete was acknowledged. With `proxy`, a proxy has buffered the reply. With `packet`, the network
holds the reply for 15 s. The control passes it on at once."""
from lib import *
from network import Host, Wires
import select


def buffered(far, deleted):
    """Returns the socket of a client behind a proxy."""
    client, near = socket.socketpair()

    def relay():
        far.sendall(near.recv(1 << 16))
        reply = far.makefile("rb").read()
        if not CONTROL:
            deleted.wait()
        near.sendall(reply)
    threading.Thread(target=relay, daemon=True).start()
    return client


def scene():
    server, reader = hosts = [Host(1), Host(2)]
    wires, deleted = Wires(hosts), threading.Event()
    node, = found([new_node("a")])
    node.set(listen=f"0.0.0.0:{PORT}", public=True)
    with server.inside():
        up([node])
        node.must_put(record("a-0", "erosion"))
    time.sleep(11)  # a delete waits that long after a start
    with reader.inside():
        client = socket.create_connection((server.ip, PORT))
    if sys.argv[1] == "proxy":
        client = buffered(client, deleted)
    elif not CONTROL:
        wires.set([server], [reader], delay=15000, both=False)
        time.sleep(1)
    client.sendall(f"GET /search HTTP/1.0\r\nHost: {server.ip}\r\nAuthorization: Bearer {node.token}\r\n\r\n".encode())
    select.select([client], [], [], 1)
    with server.inside():
        need(node.delete("a-0")[0] == 204, "the delete failed")
    early = bool(select.select([client], [], [], 0)[0])
    deleted.set()
    client.settimeout(20)
    reply = client.recv(1 << 16)
    need(b'"a-0"' in reply, reply)
    return not early, f"the record arrived {'before' if early else 'after'} its delete was acknowledged"


main(scene)
