"""Two lone nodes forward to each other. A record that one has deleted comes back from the other, and stays at both.

The control lets the delete reach the boat before the boat forwards."""
from lib import *


def forward(sender, receiver):
    done = run("forward", "--dir", sender.dir, "--to", receiver.url, "--token", receiver.token, check=False)
    say("%s to %s: exit %d, %s" % (sender.archive, receiver.archive, done.returncode, (done.stdout + done.stderr).strip()))
    return done.returncode


def scene():
    shore, boat = (found([new_node(name)], dir="steward-" + name)[0] for name in ("shore", "boat"))
    up([shore])
    shore.must_put(record("nest", "site of a nest"), record("wreck"))
    up([boat])
    need(forward(shore, boat) == 0, "the first forward")
    need(until(lambda: boat.get("nest")[0] == 200, 30), "the boat has no copy")
    need(until(lambda: shore.delete("nest")[0] in (204, 404), 30) and shore.get("nest")[0] == 404, "the delete")
    if CONTROL:
        need(forward(shore, boat) == 0, "the forward of the delete")
        need(until(lambda: boat.get("nest")[0] == 404, 30), "the delete does not reach the boat")
    codes = [forward(boat, shore)]
    for _ in range(2):
        codes += [forward(shore, boat), forward(boat, shore)]
    at = {m.archive: m.get("nest")[0] for m in (shore, boat)}
    return at["shore"] == 200, "after its delete was acknowledged, and forwards that exited with %s, a GET of the record gives %s" % (codes, at)


main(scene)
