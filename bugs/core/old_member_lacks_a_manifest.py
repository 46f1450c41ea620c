"""A member of 0.3.0 restarts while another archive's mirror leads. It then refuses every search, though that mirror answers all others.

Needs $OLD. With CONTROL=1 the mirror takes no write while its node is down, and so does not lead.
"""
from lib import *


def scene(root):
    nodes = alliance(root, 14, mirrors=True, program=need(OLD, "set $OLD"))
    old = nodes[-1]
    old.program = old.mirror.program = OLD
    up(nodes)
    node = need(until(lambda: next((n for n in nodes[:-1] if pair(n).get("in_step")), None), 20), "no archive has paired")
    other = next(n for n in nodes if n is not node)
    node.must_put(record("first"))
    time.sleep(3)
    node.stop()
    if not CONTROL:
        node.mirror.must_put(record("second"))
    time.sleep(3)
    old.stop()
    old.start()
    time.sleep(int(os.environ.get("WAIT", 35)))
    need(old.ready(), "the old member is not ready")
    near, far = dict(bbox="-77,36,-75,38"), dict(bbox="100,0,101,1")
    need(other.search(**near)[0] == 200, "an upgraded member has no answer either")
    got = [old.search(**near), old.search(**far)]
    say("at the member of 0.3.0:", brief(got[0]), "; far from all records:", brief(got[1]))
    return got[0][0] != 200 or got[1][0] != 200, "the member of 0.3.0 answers %d for the archive's area, and %d for one far away" % (got[0][0], got[1][0])


main(scene)
