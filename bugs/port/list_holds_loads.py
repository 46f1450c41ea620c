"""T5: two listings never fit in memory together, and the one that waits holds up every write of over 1 MiB.

CONTROL=1 sends one slow listing in place of two."""
from lib import *

a, = cluster(1)
for b in range(5):
    a.load([feature("r%d-%d" % (b, i), v=i, note="abc " * 50 + str(i)) for i in range(20000)])
search = {"filter": " OR ".join("note LIKE '%%x%d%%'" % i for i in range(60)), "filter-lang": "cql2-text"}
listings = []
listers = [threading.Thread(target=lambda: listings.append(a.call("POST", "/collections/%s/list" % a.archive, {"search": search, "ids_only": True}, write=True, timeout=100)))
           for _ in range(1 if CONTROL else 2)]
bulk = [feature("n%d" % i, note="abc " * 250) for i in range(1200)]
for lister in listers:
    lister.start()
time.sleep(0.2)
r = a.bulk(bulk)
for lister in listers:
    lister.join()
quickest = min(listing.took for listing in listings)
assert r.status == 200 and all(listing.status == 200 for listing in listings) and quickest > 0.6, (r, listings)
verdict(r.took > quickest / 2, "a bulk of 1.3 MB took %.2f s, beside a listing of %.1f s" % (r.took, quickest))
