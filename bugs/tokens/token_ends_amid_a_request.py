#!/usr/bin/env python3
"""A token is replaced between the head and the body of a search that has Tidewater-Require-Token. It must get its reader's view, or a 401.
CONTROL=1 leaves the token."""
from lib import *
from http.client import HTTPConnection


def scene(root):
    n, = nodes = alliance(root, 1, 0)
    up(nodes)
    n.must_put(record("nest", **{"tidewater:visibility": "own"}), record("tide"))
    c, body = HTTPConnection(n.url[len("http://"):], timeout=20), b'{"deadline_ms":8000}'
    c.request("POST", "/search", None, {"Authorization": "Bearer " + n.token, "Tidewater-Require-Token": "true", "Content-Type": "application/json", "Content-Length": len(body)})
    time.sleep(0.5)
    if not CONTROL:
        save(n.dir, "write.token", "a-new-write-token-0123456789\n")
    n.process.send_signal(signal.SIGHUP)
    time.sleep(0.5)
    c.send(body)
    r = c.getresponse()
    reply = r.status, json.load(r), r.headers
    return r.status == 200 and "nest" not in ids(reply), "%s, with Tidewater-Has-Token: %s" % (brief(reply), r.headers["Tidewater-Has-Token"])


main(scene)
