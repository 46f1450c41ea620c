"""B8: a node that starts with a small share of a core is late for some of its first searches.

It shares one core with busy processes. CONTROL=1 starts none of those."""
from concurrent.futures import ThreadPoolExecutor
from lib import *

nodes = cluster(40)
victim, core = nodes[0], {max(os.sched_getaffinity(0))}
for n in nodes:
    n.load([feature("r%d" % i, title="erosion") for i in range(20)])
victim.kill()
everywhere = os.sched_getaffinity(0)
os.sched_setaffinity(0, core)
busy = [subprocess.Popen(["timeout", "60", "sh", "-c", "while :; do :; done"]) for _ in range(0 if CONTROL else 48)]
atexit.register(lambda: [p.terminate() for p in busy])
victim.start()
os.sched_setaffinity(0, everywhere)
end = time.monotonic() + 50
while not victim.call("GET", "/readyz", timeout=5).status:
    assert time.monotonic() < end, "the node did not open its port"
    time.sleep(0.02)
with ThreadPoolExecutor(200) as pool:
    jobs = [(pool.submit(victim.search, {"q": "erosion", "count": True, "min_coverage": 0}), time.sleep(0.005))[0] for _ in range(600)]
times = [j.result().took for j in jobs if j.result().status]
assert len(times) > 100, "few searches got a reply"
late = [t for t in times if t > 0.85]
verdict(bool(late), "%d of %d replies were late; the slowest took %.2f s" % (len(late), len(times), max(times)))
