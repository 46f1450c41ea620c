"""Three members of 0.5.0 find a record by `18℃`. One member that does not hold it is upgraded. Its answer must have the record, or not be complete.
In the control the record's member is upgraded too."""
from lib import *


def scene(root):
    a, b, c = nodes = alliance(root, 3, program=need(PREVIOUS, "PREVIOUS is not set"))
    for n in nodes:
        n.program = PREVIOUS
    up(nodes)
    b.must_put(record("warm", "surface water 18℃ at noon"))
    need(until(lambda: ids(a.search(q="18℃")) == ["warm"], 35), "0.5.0 does not find it")
    for n in [a, b] if CONTROL else [a]:
        n.stop()
        n.program = BIN
        up([n])
    need(until(lambda: complete(r := a.search(q="noon")) and ids(r), 40), "the upgraded member does not find it at all")
    until(lambda: ids(a.search(q="18℃")), 35, 1)
    reply = a.search(q="18℃")
    return complete(reply) and not ids(reply), "the upgraded member answers %s; one of 0.5.0 answers %s" % (brief(reply), brief(c.search(q="18℃")))


main(scene)
