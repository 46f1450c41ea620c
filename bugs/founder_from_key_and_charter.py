"""A founder that was alone admits a member, and loses its disk. It is started from its key, its settings and its charter, with no `restore`.
While that member is off it takes a write, and calls an answer complete that lacks the other member's record and its own earlier one.

The control gives it the current roster."""
from lib import *


def scene():
    harbor, = found([new_node("harbor")])
    shutil.copytree(harbor.dir, "safe")
    up([harbor])
    survey = new_node("survey")
    steward("admit", survey.card, via=harbor)
    hand_roster([survey])
    up([survey])
    harbor.must_put(record("before"))
    survey.must_put(record("theirs"))
    survey.stop()
    harbor.kill()
    shutil.rmtree(harbor.dir)
    shutil.copytree("safe", harbor.dir)
    if CONTROL:
        hand_roster([harbor])
    if why := harbor.start().settles(20):
        need(harbor.running(), why)
        return False, "the founder waits: " + why
    wrote, page = harbor.put(record("after"))[0], harbor.search()
    ids = sorted(f["id"] for f in page[1].get("features", []))
    return page[0] == 200 and ids != ["after", "before", "theirs"], "a write gets %d, and a search %s, with %s" % (wrote, brief(page), ids)


main(scene)
