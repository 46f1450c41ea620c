"""An archive with shelves goes back to 0.5.0, its node before its shelves. The node builds its word filters from the words of the shelves' release, and keeps them.
Once all run 0.5.0, other members rule the archive out for words that its records have. CONTROL=1 takes the shelves back first. It needs $PREVIOUS."""
from shelving import *

WORDS = ["survey", "ocirc", "nbsp", '"C&ocirc;te"', "R&amp;D"]


def scene():
    node, other, _ = nodes = up(found([new_node(name) for name in ("harbor", "survey", "crew")]))
    shelves = [add_shelf(node, n) for n in (1, 2)]
    node.set("shelves.toml", head_records=10)
    for part in range(6):
        node.must_put(*[record("r%d-%d" % (part, i), "survey&nbsp;of C&ocirc;te R&amp;D n%d" % i) for i in range(4000)])
    node.must_put(*[record("z%d" % i) | {"properties": {"datetime": "2025-01-01T00:00:00Z", "title": "late"}} for i in range(12)])
    await_shelved(node, 24000)
    for m in nodes[1:]:
        need(not run_as(m, PREVIOUS).settles(60), m.why())
    for turn in ([shelves, [node]] if CONTROL else [[node], shelves]):
        for m in turn:
            run_as(m, PREVIOUS)
        need(not node.settles(60), node.why())
        time.sleep(20)
    await_shelved(node, 24000)
    time.sleep(35)
    wrong = []
    for word in WORDS:
        for m in node, other:
            reply = m.search(q=word, limit=1, deadline_ms=5000)
            say(word, m.dir, brief(reply), len(reply[1].get("features", [])))
            if reply[0] == 200 and not reply[1]["features"]:
                wrong.append((word, m.dir))
    return bool(wrong), "%d of %d searches for words of 24,000 records are complete and empty" % (len(wrong), 2 * len(WORDS))


main(scene)
