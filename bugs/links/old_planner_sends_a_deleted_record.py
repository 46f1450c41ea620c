"""The reply of a planner of 0.3.0 is lost until its record is deleted, and is then sent again. The control's planner runs this release."""
from lib import *


def play():
    server, reader = hosts = [Host(1), Host(2)]
    wires, owner = Wires(hosts), Node("a", server, program=OLD)
    planner = Node("b", server, port=PORT + 2, settings=f'listen = "0.0.0.0:{PORT + 2}"\npublic = true', program=OLD)
    owner.program, planner.program = PROGRAM, PROGRAM if CONTROL else OLD
    up(owner, planner, program=OLD)
    record, = records("a", 1)
    owner.write([record])
    time.sleep(11)  # a delete waits that long after a start
    assert until(lambda: planner.search()[1].get("features"), 60)
    with reader.inside():
        client = socket.create_connection((server.ip, planner.port))
    wires.set([server], [reader], loss=1, both=False)
    time.sleep(1)
    client.sendall(f"GET /search HTTP/1.0\r\nHost: {server.ip}\r\n\r\n".encode())
    select.select([client], [], [], 1)
    assert owner.call("DELETE", "/collections/a/items/" + record["id"])[0] == 204
    wires.set()
    client.settimeout(25)
    reply = b""
    with contextlib.suppress(OSError):  # a planner that keeps the promise has hung up
        reply = client.recv(1 << 16)
    late = json.dumps(record["id"]).encode() in reply
    return not late, f"the record {'arrived' if late else 'did not arrive'} after its delete was acknowledged"


main(play)
