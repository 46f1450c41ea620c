"""A table has the latest fix of each tagged turtle. The next day's hides one turtle, and is refused since it lacks six of ten tags.
CONTROL: the turtles have no new fixes."""
from lib import *

NAMES = "Ada Bo Cy Di Ed Flo Gus Hal Io Jo".split()


def scene(root):
    node = lone(root, "harbor", PORT)
    up([node])

    def sync(day, count, hidden=None):
        rows = ["tag-%d,2024-06-0%dT08:00:00Z,37.%d%d,-76.%d,Turtle %s,loggerhead,%d,%s\n" % (i, day, i, day, i, name, 90 - 7 * day - i, "own" * (name == hidden))
                for i, name in enumerate(NAMES[:count])]
        return load(node, "--sync", file(root, "latest.csv", "id,time,latitude,longitude,title,species,battery,%s\n" % VISIBILITY + "".join(rows)))
    need(sync(1, 10).returncode == 0, "the first sync failed")
    done = sync(1 if CONTROL else 2, 4, "Ada")
    need(done.returncode == 1, "the second sync was not refused")
    seen = "tag-0" in held(node, False)
    return seen, "its own row hides tag-0, which is %s" % ("still public" if seen else "hidden")


main(scene)
