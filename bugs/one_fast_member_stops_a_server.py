"""C6, D4, V3: five members share a server whose clock is right. Only the clock of a sixth, at another address, is wrong. Searches leave the sixth out.
fast: it is two minutes ahead, and a member that cannot match is down. slow: it is an hour behind while an embargo ends at the server.
The searches must stay complete. CONTROL=1 leaves its clock right."""
from lib import *


def scene():
    slow = sys.argv[1:] == ["slow"]
    nodes = alliance(6, hosts=["127.0.0.1"] * 5 + ["127.0.0.2"])
    a, b, far = nodes[0], nodes[1], nodes[5]
    far.set_clock(0)
    up(nodes)
    for n in nodes:
        n.must_put(record("r", "galleon" if n is b else "report"))
    search = lambda: a.search(q="galleon", collections=",".join(n.archive for n in nodes[:5]))
    need(until(lambda: (r := search())[0] == 200 and r[1]["features"], 30), "the record is not found")
    far.set_clock(0 if CONTROL else -3600 if slow else 120)
    time.sleep(3)
    if slow:
        b.must_put(record("wreck", "galleon", **{"tidewater:embargo_until": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3))}))
    else:
        nodes[2].stop()
    for _ in range(9 if slow else 6):
        time.sleep(7)
        say(brief(reply := search()), "; eligible:", reply[1]["coverage"]["eligible"])
    return reply[0] != 200, "a search of the server's archives gets " + brief(reply)


main(scene)
