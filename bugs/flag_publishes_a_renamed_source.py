"""A hidden source's file comes back with new ids, under a new name, from a script that always gives `--visibility public`.

The control keeps the source's name, and gives no flag."""
from lib import *


def scene():
    node = up(alliance(1))[0]
    to = "--url", node.url, "--token", node.token
    for name, first in ("nests.csv", 0), ("moved.csv", 100):
        open(name, "w").write("id,date,title\n" + "".join("%d,2023-04-13,peregrine nest %d\n" % (first + n, n) for n in range(5)))
    run("import", *to, "--source", "nests", "--visibility", "own", "nests.csv")
    need(not node.search(q="peregrine")[1]["features"], "the source is not hidden")
    done = run("import", *to, *(["--source", "nests", "--append"] if CONTROL else ["--visibility", "public"]), "moved.csv", check=False)
    need(done.returncode == 0 or not CONTROL, done.stderr)
    public = node.search(q="peregrine")[1]["features"]
    return bool(public), "exit %d, and %d of the 5 hidden rows are public" % (done.returncode, len(public))


main(scene)
