"""B8: a node that starts with a small share of a core is late for some of its first searches.

It shares one core with busy processes. CONTROL=1 starts none of those."""
from concurrent.futures import ThreadPoolExecutor
from lib import *


def timed_search(node):
    """Returns None if there was no reply."""
    began = time.monotonic()
    if http("POST", node.url + "/search", {"q": "erosion", "count": True, "min_coverage": 0}, timeout=60)[0]:
        return time.monotonic() - began


def scene():
    victim, *_ = nodes = up(alliance(40))
    for n in nodes:
        n.must_put(*[record("r%d" % i, "erosion") for i in range(20)])
    victim.kill()
    everywhere = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(everywhere)})
    for _ in range(0 if CONTROL else 48):
        subprocess.Popen(["timeout", "60", "sh", "-c", "while :; do :; done"])
    victim.start()
    os.sched_setaffinity(0, everywhere)
    need(until(lambda: http("GET", victim.url + "/readyz", timeout=5)[0], 50, 0.02), "the node did not open its port")
    with ThreadPoolExecutor(200) as pool:
        jobs = [(pool.submit(timed_search, victim), time.sleep(0.005))[0] for _ in range(600)]
    times = [job.result() for job in jobs if job.result()]
    need(len(times) > 100, "few searches got a reply")
    late = [t for t in times if t > 0.85]
    return bool(late), "%d of %d replies were late; the slowest took %.2f s" % (len(late), len(times), max(times))


main(scene)
