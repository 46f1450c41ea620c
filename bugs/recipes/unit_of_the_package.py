"""The systemd unit, against the program. With `shelf` or `mirror`: that machine is made as the manual says, and runs, but the unit's condition skips it. CONTROL=1 makes a node.
With `calls`: the node makes system calls that the unit's filter fails with EPERM. CONTROL=1 allows mincore. It needs systemd-analyze and strace."""
from lib import *

UNIT = open(os.path.join(HERE, "..", "packaging", "tidewater.service")).read()


def allowed(name):
    if not name.startswith("@"):
        return {name}
    lines = subprocess.run(["systemd-analyze", "syscall-filter", name], capture_output=True, text=True, check=True).stdout.splitlines()[1:]
    return {call for line in map(str.strip, lines) if line and not line.startswith("#") for call in allowed(line)}


def calls():
    filter = {call for line in re.findall(r"(?m)^SystemCallFilter=(.*)", UNIT) for name in line.split() + ["@default"] + ["mincore"] * CONTROL for call in allowed(name)}
    node, = found([new_node("harbor")])
    node.prefix = ["strace", "-f", "-c", "-U", "calls,name", "-o", "calls"]
    up([node])
    for part in range(4):
        node.must_put(*[record("r%d-%d" % (part, i), "survey n%d" % i) for i in range(5000)])
    run("purge", "--dir", node.dir)
    need(node.search(q="n17")[0] == 200, "no search")
    os.kill(int(open(node.dir + "/pid").read()), signal.SIGTERM)
    node.process.wait(60)
    made = {name: int(n) for n, name in re.findall(r"(?m)^\s*(\d+) (\w+)$", open("calls").read()) if name != "total"}
    need("epoll_ctl" in made, made)
    refused = {name: n for name, n in made.items() if name not in filter}
    return bool(refused), "of %d kinds of call, the filter refuses %s" % (len(made), refused)


def skipped(kind):
    node, = found([new_node("harbor")])
    machine = node
    if not CONTROL:
        machine = Machine("harbor", kind)
        run(kind, "init", "--dir", kind, "--card", node.card, "--addr", free_addr())
    conditions = [line.replace("/var/lib/tidewater", os.path.abspath(machine.dir)) for line in re.findall(r"(?m)^Condition.*", UNIT)]
    starts = not conditions or subprocess.run(["systemd-analyze", "condition", *conditions], capture_output=True).returncode == 0
    machine.start()
    need(until(lambda: "started" in machine.log(), 10), "it does not run by hand")
    return not starts, "the folder runs by hand, and systemd would %s it" % ("start" if starts else "skip")


main(lambda: calls() if sys.argv[1] == "calls" else skipped(sys.argv[1]))
