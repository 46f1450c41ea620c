"""A node runs for 20 ms at a time, as under a CPU quota. Its handshake gates then narrow, and keep each place for seconds.
`paused`: it restarts while 12 of the other 15 members are paused, and should link to the three sound ones at once.
`idle`: 400 idle connections a second come to its peer port, and a member behind NAT that restarts should link to it at once.
The control pauses nobody, and makes no idle connection."""
import collections, resource
from lib import *

SOUND, PAUSED, RATE = 3, 12, 400


def beside(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def throttle(process, stall):
    while process.poll() is None:
        time.sleep(0.02)
        process.send_signal(signal.SIGSTOP)
        time.sleep(stall)
        process.send_signal(signal.SIGCONT)


def connect_idly(addr):
    host, port = addr.split(":")
    held = collections.deque(maxlen=RATE * 15)
    while True:
        held.append(s := socket.socket())
        s.setblocking(False)
        s.connect_ex((host, int(port)))
        time.sleep(1 / RATE)


def links(node):
    text = http("GET", node.url + "/metrics", token=node.token, timeout=5)[1].get("description", "")
    return sum(map(int, re.findall(r'tidewater_links\{state="up"\} (\d+)', text)))


def seconds_to_link(node, wanted, stall=0):
    node.kill()
    time.sleep(12)
    node.start()
    need(until(lambda: http("GET", node.url + "/healthz")[0], 30, 0.005), "it does not start")
    began = time.monotonic()
    if stall:
        beside(throttle, node.process, stall)
    until(lambda: links(node) >= wanted, 20)
    return round(time.monotonic() - began, 1)


def paused():
    node, *others = up(alliance(1 + SOUND + PAUSED))
    for other in others[SOUND:] * (not CONTROL):
        other.process.send_signal(signal.SIGSTOP)
    return [seconds_to_link(node, SOUND, 0.13) for _ in range(3)]


def idle():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node, boat = up(found([new_node("harbor"), new_node("boat", outbound_only=True)]))
    beside(throttle, node.process, 0.08)
    if not CONTROL:
        beside(connect_idly, node.addr)
    return [seconds_to_link(boat, 1) for _ in range(3)]


def scene():
    took = {"paused": paused, "idle": idle}[sys.argv[1]]()
    return max(took) > 1.5, "it was linked after %s s" % took


main(scene)
