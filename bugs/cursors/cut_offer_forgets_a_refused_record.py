"""The line drops while a refused record is offered again. The shore then deletes its own record of that id, to make room."""
from lib import *


def scene(root):
    boat, shore = lone(root, "boat", PORT), lone(root, "shore", PORT + 2)
    up([boat, shore])
    shore.must_put(record("cast", "the shore's"))
    boat.must_put(record("cast", "the boat's", notes=os.urandom(20000).hex()))
    need("not taken" in forward(boat, shore).stderr, "nothing was refused")
    line = Line(PORT + 10, PORT + 2, budget=None if CONTROL else 8000)
    forward(boat, shore, "--retry-for", "1s", to=line.url)
    need(until(lambda: shore.delete("cast")[0] in (204, 404), 30), "the delete")
    codes = []
    for _ in range(2):
        done = forward(boat, shore)
        codes.append(done.returncode)
        say(done.returncode, done.stdout.strip(), done.stderr.strip())
    return "cast" not in held(shore), "forward exits with %s; the boat has %s and the shore %s" % (codes, list(held(boat)), list(held(shore)))


main(scene)
