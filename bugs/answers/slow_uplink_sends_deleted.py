#!/usr/bin/env python3
"""Against "No byte of the record leaves the machine after the acknowledgement": the node's own network card sends 1 Mbit/s, with no loss and no delay beyond it.
Records that wait in the machine's queue leave after their delete is acknowledged. Needs ip, tc and nsenter, and a network namespace of its own. CONTROL=1 does not slow the card."""
import re
from lib import *

A = "a0000"
sh = lambda command: subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout
if sh("ip -o link show up").count("\n") != 1:
    finish(2, "run it in a network namespace that has only loopback")
READER = r'''
import re, socket, sys, time
print(flush=True)
sys.stdin.readline()
s = socket.create_connection(("10.99.0.1", int(sys.argv[1])))
s.sendall(b"GET /search?limit=1000 HTTP/1.1\r\nHost: 10.99.0.1\r\nConnection: close\r\n\r\n")
try:
    while part := s.recv(1 << 16):
        print(time.monotonic(), len(re.findall(rb"secret", part)), flush=True)
except OSError:
    pass
'''
reader = subprocess.Popen(["unshare", "--net", sys.executable, "-c", READER, str(PORT)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
atexit.register(reader.kill)
reader.stdout.readline()
sh("ip link add near type veth peer name far netns %d && ip addr add 10.99.0.1/24 dev near && ip link set near up" % reader.pid)
sh("nsenter -t %d -n sh -c 'ip addr add 10.99.0.2/24 dev far && ip link set far up'" % reader.pid)
if not CONTROL:
    sh("tc qdisc add dev near root tbf rate 1mbit burst 4k limit 1500k")  # the usual 1,000 packets
net = Alliance(3, start=False)
settings = [net.path(A, n) for n in os.listdir(net.path(A)) if n.endswith(".toml")][0]
text = re.sub(r"(?m)^listen *=.*", 'listen = "0.0.0.0:%d"' % PORT, open(settings).read())
open(settings, "w").write(text)
for m in net.machines:
    net.start(m)
net.await_ready(A)
net.bulk(A, [feature("r%03d" % i, title="secret", notes=os.urandom(1000).hex()) for i in range(1000)])
time.sleep(12)
listed = net.call(A, "POST", "/collections/%s/list" % A, {"all": True}).json()["records"]
print(file=reader.stdin, flush=True)
time.sleep(5)
deleted = net.call(A, "POST", "/collections/%s/delete" % A, {"records": [{"id": r["id"], "etag": r["etag"]} for r in listed]})
print("at the acknowledgement:", sh("tc -s qdisc show dev near || true").split("\n")[1:3])
came = [(float(at) - deleted.done_at, int(n)) for at, n in map(str.split, reader.stdout)]
if deleted.status != 200 or not sum(n for _, n in came):
    finish(2, "the delete got %d, and the reader %d parts" % (deleted.status, len(came)))
late = [(at, n) for at, n in came if at > 0.02 and n]
finish(int(bool(late)), "%d records left after their delete was acknowledged, the last %.2f s after" % (sum(n for _, n in late), late[-1][0] if late else 0))
