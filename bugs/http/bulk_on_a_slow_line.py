#!/usr/bin/env python3
"""`import --bulk` over a line of 1.2 Mbit/s gives up all its batches after five minutes, and never loads the file. Takes about 11 minutes."""
import socket
from lib import *

RATE, ROWS = 150_000, 65_000  # bytes a second, shared by all connections


def line(port, to):
    turn = {"free": 0.0}
    lock = threading.Lock()

    def pump(a, b, paced):
        try:
            while data := a.recv(8192):
                if paced:
                    with lock:
                        due = turn["free"] = max(turn["free"], time.time()) + len(data) / RATE
                    time.sleep(max(0, due - time.time()))
                b.sendall(data)
            b.shutdown(socket.SHUT_WR)
        except OSError:
            a.close()

    def accept(listener):
        while True:
            a, b = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
            for args in ((a, b, True), (b, a, False)):
                threading.Thread(target=pump, args=args, daemon=True).start()

    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    listener.bind(("127.0.0.1", port))
    listener.listen()
    threading.Thread(target=accept, args=(listener,), daemon=True).start()


def scene(root):
    node, = alliance(root, 1)
    up([node])
    line(PORT + 10, int(node.url.rsplit(":", 1)[1]))
    file = save(root, "log.csv", "id,date,notes\n" + "".join("%d,2024-01-01,%s\n" % (i, "calm sea " * 45) for i in range(ROWS)))
    done = subprocess.run([BIN, "import", "--url", "http://127.0.0.1:%d" % (PORT + 10), "--token", node.token, *([] if CONTROL else ["--bulk"]), file],
                          capture_output=True, text=True)
    say(done.stderr[-600:])
    held = node.count()
    return held != ROWS, "the import exited with %d, and the archive has %d of %d records" % (done.returncode, held, ROWS)


main(scene)
