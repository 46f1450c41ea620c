#!/usr/bin/env python3
"""`mirror use` comes while one client uploads a bulk on a slow line, for 30 s. Others search meanwhile. CONTROL=1: no `mirror use`."""
import socket
from lib import *


def scene():
    a, b, c = alliance("abc")
    m = Hosted(b, a, "--addr", "127.0.0.1:%d" % port()).admit(a)
    body = "\n".join(many("r", 3000)).encode()
    s = socket.create_connection(("127.0.0.1", a.http))
    s.sendall(b"POST /collections/a/bulk HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n" % (a.token.encode(), len(body)))
    step, closed = len(body) // 60 + 1, 0
    for n in range(60):
        try:
            s.sendall(body[n * step:(n + 1) * step])
        except OSError:
            pass
        if n == 2 and not CONTROL:
            m.use()
        closed += a.search()[0] == 0
        time.sleep(0.5)
    a.settles(20)
    return closed > 6, "the client port refused connections for %.0f s" % (closed / 2)


main(scene)
