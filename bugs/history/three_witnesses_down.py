"""D4, D5: with three of its six witnesses down, a node can neither write nor replace them. CONTROL=1 stops only two."""
import time
from lib import *

A, B = "a0000", "a0001"
net = Alliance(7)
net.bulk(A, [feature("one", title="erosion")])
net.bulk(B, [feature("two", title="dredging")])
for name in list(net.nodes)[5 if CONTROL else 4:]:
    net.stop(name)
time.sleep(75)
write = net.call(A, "POST", "/collections/%s/bulk" % A, lines([feature("three")])).status
net.stop(A)
time.sleep(40)
coverage = net.call(B, "GET", "/search?q=dredging&min_coverage=0").json()["coverage"]
missing = [m["archive"] for m in coverage["missing"]]
finish(int(write != 200), "a write after 75 s: %d; with the node down too, a search for another's word lacks %s" % (write, missing))
