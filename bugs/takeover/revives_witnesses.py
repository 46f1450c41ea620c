"""B3, B5, W9, R5. Of six, c, d, e and f are off and are removed, and a then acknowledges a write. New stewards take over from the trusted roster, so the four are back.
They restart with the new file first. a and b are stopped (LATE=run: they run on, not yet given the file). No folder is old. The four must not rule a out.
CONTROL=1: nobody is removed."""
from lib import *
def scene():
    nodes = a, b, c, d, e, f = alliance("abcdef"); four = nodes[2:]
    a.write("one"); shutil.copy("steward/roster.pem", "trusted.pem"); time.sleep(3)
    for n in [] if CONTROL else four: n.stop()
    for n in [] if CONTROL else four: steward("remove", n.archive, "--wait", "0s", via=a, check=False, quiet=True)
    time.sleep(2)
    try: a.write(record("two", title="zebra"), seconds=40)
    except Setup as x: return False, "no write was acknowledged: %s" % x
    say("acknowledged"); acked = time.time()
    for n in four if os.environ.get("LATE") == "run" else nodes: n.stop()
    steward("init", dir="new", quiet=True); shutil.copy("trusted.pem", "new/roster.pem"); steward("set-stewards", dir="new"); hand(*four, dir="new")
    up(*four, seconds=20); time.sleep(max(0, acked + 38 - time.time()))
    s, ids, cov = d.show(q="zebra"); g = d.get("a", "two"); say("GET two", g, "as_of", cov.get("as_of"))
    for n in a, b: n.stop(); hand(n, dir="new"); n.start()
    until(lambda: not a.why(), 10); time.sleep(3); say(a.why() or "a is ready"); d.show(q="zebra")
    return s == 200 and cov["status"] == "complete" and not ids or g == 404, "38 s after the write: %s %s %s, GET %s" % (s, cov.get("status"), ids, g)
main(scene)
