"""Machines on a private network. The script's own network namespace is the router, and each Host hangs on it by a veth pair."""
import contextlib, ctypes, fcntl, heapq, itertools, json, os, pathlib, random, select, struct, time

from lib import sh


def sysctl(name, value):
    pathlib.Path("/proc/sys/net", name).write_text(str(value))


class Host:
    """Machine i has the address 10.9.i.2. The router's end is the device r<i>."""

    def __init__(self, i, mtu=1500):
        self.i, self.ns, self.ip, self.dev = i, f"h{i}", f"10.9.{i}.2", f"r{i}"
        sh(f"ip netns add h{i} && ip link add r{i} mtu {mtu} gso_max_segs 1 type veth peer name eth0 mtu {mtu} gso_max_segs 1 netns h{i} && "
           f"ip addr add 10.9.{i}.1/24 dev r{i} && ip link set r{i} up && ip -n h{i} link set lo up && ip -n h{i} link set eth0 up && "
           f"ip -n h{i} addr add {self.ip}/24 dev eth0 && ip -n h{i} route add default via 10.9.{i}.1")

    @contextlib.contextmanager
    def inside(self):
        setns = ctypes.CDLL(None).setns
        with open("/proc/thread-self/ns/net") as back, open("/run/netns/" + self.ns) as there:
            assert setns(there.fileno(), 0) == 0
            try:
                yield
            finally:
                setns(back.fileno(), 0)


class Wires:
    """Carries all packets between some hosts, in a process of its own. set() gives the ways from some hosts to others a delay
    and its jitter in ms, and shares of packets that are lost or doubled."""

    def __init__(self, hosts):
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454ca, struct.pack("16sH", b"far", 0x1001))
        sysctl("ipv4/ip_forward", 1), sysctl("ipv4/conf/all/rp_filter", 0), sysctl("ipv4/conf/far/rp_filter", 0)
        sh("ip link set far up txqueuelen 30000 && ip route add default dev far table 9" + "".join(f" && ip rule add iif r{h.i} lookup 9" for h in hosts))
        self.hosts, (orders, self.orders) = hosts, os.pipe()
        if os.fork() == 0:
            try:
                self.carry(tun, orders)
            finally:
                os._exit(0)

    def set(self, sources=None, targets=None, delay=0, jitter=0, loss=0, double=0, both=True):
        pairs = [[a.i, b.i] for a in sources or self.hosts for b in targets or self.hosts]
        pairs += [p[::-1] for p in pairs] if both else []
        os.write(self.orders, json.dumps([pairs, [delay / 1000, jitter / 1000, loss, double]]).encode() + b"\n")

    @staticmethod
    def carry(tun, orders):
        ways, line, serial, unread = {}, [], itertools.count(), b""
        while True:
            ready = select.select([tun, orders], [], [], max(line[0][0] - time.monotonic(), 0) if line else None)[0]
            if orders in ready:
                *whole, unread = (unread + os.read(orders, 1 << 16)).split(b"\n")
                for pairs, way in map(json.loads, whole):
                    ways.update({tuple(p): way for p in pairs})
            now = time.monotonic()
            with contextlib.suppress(BlockingIOError):
                for _ in range(200 if tun in ready else 0):
                    packet = os.read(tun, 65536)
                    delay, jitter, loss, double = ways.get((packet[14], packet[18]), (0, 0, 0, 0))
                    if packet[0] >> 4 == 4 and random.random() >= loss:
                        for _ in range(1 + (random.random() < double)):
                            heapq.heappush(line, (now + delay + jitter * random.random(), next(serial), packet))
            while line and line[0][0] <= time.monotonic():
                os.write(tun, heapq.heappop(line)[2])
