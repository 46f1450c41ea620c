#!/usr/bin/env python3
"""Records a cluster of any size under the faults that `tidebench nemesis` lacks. `tidebench judge DIR/{history,notes}.jsonl` judges it.

It needs root, and network, mount and process namespaces of its own. DIR must be a shared mount.
"""
import argparse, fcntl, json, os, pathlib, random, re, shutil, signal, struct, subprocess, sys, threading, time, traceback, urllib.request, uuid

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", type=pathlib.Path)
parser.add_argument("--bin", required=True, help="the folder with tidewater and tidebench")
parser.add_argument("--init", default="", help="flags of `cluster init`; without them the cluster runs already, behind the emulator")
parser.add_argument("--record", default="", help="flags of `tidebench record`")
parser.add_argument("--faults", default="kill,term,pause,flap,isolate,split,many", help="also night, restartcut, slow, power, blackout, backup, purge")
parser.add_argument("--together", type=int, default=2)
parser.add_argument("--seconds", type=int, default=200)
parser.add_argument("--longest", type=int, default=70, help="seconds of the longest fault")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--home-lease")
parser.add_argument("--disks", type=int, default=0, help="so many machines get a disk of their own, for slow, power and blackout")
parser.add_argument("--memory-mib", type=int, help="a hard limit for each of those, with its page cache")
parser.add_argument("--closed", type=int, default=0, help="the last so many nodes are behind a firewall that lets no call in")
parser.add_argument("--earlier", help="a release to begin with, and to upgrade from one machine at a time")
o = parser.parse_args()
net, program, bench = o.dir / "net", o.bin + "/tidewater", o.bin + "/tidebench"
lock, notes, problems, groups = threading.Lock(), (o.dir / "notes.jsonl").open("a", buffering=1), [], []
began = time.time()


def say(*words):
    print(f"{time.time():.2f} ({time.time() - began:4.0f} s)", *words, flush=True)


def run(*args, **more):
    return subprocess.run([str(a) for a in args], check=True, text=True, **more)


def micros():
    return time.time_ns() // 1000


def note(kind, machines, **more):
    with lock:
        notes.write(json.dumps({"Fault": {"At": micros(), "Kind": kind, "Archives": [m.name for m in machines], **more}}) + "\n")


def group(controller, name):
    own = re.search(rf"(?m)^\d+:{controller}:(.*)", open("/proc/self/cgroup").read())[1]
    path = pathlib.Path(f"/sys/fs/cgroup/{controller}{own}/scenes-{o.seed}-{name}")
    path.mkdir(exist_ok=True)
    groups.append(path)
    return path


class Machine:
    def __init__(self, name, addr, url):
        self.name, self.dir, self.host, self.url = name, net / name, addr.split(":")[0], url
        self.busy, self.image, self.groups, self.boot, self.child = False, None, [], None, None

    def adopt(self):
        self.pid = int((self.dir / "pid").read_text())
        proc = pathlib.Path(f"/proc/{self.pid}")
        self.args = [a for a in (proc / "cmdline").read_text().split("\0") if a.startswith("--memory-mib")]
        self.env = dict(e.split("=", 1) for e in (proc / "environ").read_text().split("\0") if e.startswith(("GO", "PATH=", "HOME=", "TIDEWATER_TUNING")))
        self.network, self.program = os.open(proc / "ns/net", os.O_RDONLY), o.earlier or program

    def set(self, name, value):
        path = self.dir / "tidewater.toml"
        if path.exists():
            path.write_text(f"{name} = {value}\n" + re.sub(rf"(?m)^{name} = .*\n", "", path.read_text()))

    def states(self):
        try:
            return {(t / "stat").read_text().rsplit(") ", 1)[1][0] for t in pathlib.Path(f"/proc/{self.pid}/task").iterdir()}
        except (OSError, IndexError):
            return {"R"} if os.path.exists(f"/proc/{self.pid}") else set()

    def dead(self):
        return self.states() <= {"Z", "X"}

    def launch(self):
        steps = [f"echo $$ >{g}/cgroup.procs" for g in self.groups]
        command, env = ["sh", "-ec"], dict(self.env)
        if self.image:
            env["RUNTIME_DIRECTORY"] = str(self.dir) + ".run"
        if self.boot:
            command = ["unshare", "--mount", "--propagation", "slave", *command]
            steps.append(f"mount --bind {self.boot} /proc/sys/kernel/random/boot_id")
        with (o.dir / (self.name + ".log")).open("a") as log:
            self.child = subprocess.Popen(["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.network}", *command, "; ".join([*steps, 'exec "$@"']), "-",
                                           self.program, "serve", "--dir", self.dir, *self.args], env=env, stdout=log, stderr=log, cwd="/")
        self.pid = self.child.pid

    def give_disk(self):
        self.image, aside = str(self.dir) + ".img", str(self.dir) + ".aside"
        run("truncate", "-s", "1500M", self.image)
        run("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", self.image)
        self.dir.rename(aside)
        self.dir.mkdir()
        self.mount()
        (self.dir / "lost+found").rmdir()
        run("cp", "-a", aside + "/.", self.dir)
        run("sync", "-f", self.dir)
        self.blkio = group("blkio", self.name)
        self.groups.append(self.blkio)
        if o.memory_mib:
            self.memory = group("memory", self.name)
            (self.memory / "memory.limit_in_bytes").write_text(str(o.memory_mib << 20))
            self.groups.append(self.memory)

    def mount(self):
        run("mount", "-o", "loop,noinit_itable,commit=300", self.image, self.dir)
        shutil.rmtree(str(self.dir) + ".run", ignore_errors=True)
        os.mkdir(str(self.dir) + ".run", 0o700)

    def throttle(self, operations):
        device = self.dir.stat().st_dev
        for way in "read", "write":
            (self.blkio / f"blkio.throttle.{way}_iops_device").write_text(f"{os.major(device)}:{os.minor(device)} {operations}")

    def lose_power(self):
        """For a machine that was just killed: its disk forgets what was not synced, and it comes back in another boot."""
        fd = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal
        os.close(fd)
        for _ in range(300):  # its warden may have yet to end
            if subprocess.run(["umount", self.dir], capture_output=True).returncode == 0:
                break
            time.sleep(0.1)
        else:
            raise RuntimeError(f"{self.name} stays mounted")
        self.mount()
        self.boot = pathlib.Path(f"{self.dir}.boot{micros()}")
        self.boot.write_text(f"{uuid.uuid4()}\n")


def halt(machines, how):
    sent = micros()
    for m in machines:
        try:
            os.kill(m.pid, how)
        except ProcessLookupError:
            problems.append(f"{m.name} had exited by itself")
    for m in machines:
        while not m.states() <= ({"T", "Z", "X"} if how == signal.SIGSTOP else {"Z", "X"}):
            if micros() - sent > 120e6:
                raise RuntimeError(f"{m.name} outlives {how.name}")
            time.sleep(0.003)
    note("down", machines, Detail=how.name, **({"Killed": sent} if how == signal.SIGKILL else {}))


def start(machines):
    for m in machines:
        note("up", [m])
        m.launch()
    time.sleep(0.3)  # until it handles signals


def away(machines, how, seconds):
    halt(machines, how)
    time.sleep(seconds)
    if how != signal.SIGSTOP:
        return start(machines)
    note("up", machines)
    for m in machines:
        os.kill(m.pid, signal.SIGCONT)


def firewall(rules):
    name = f"cut{uuid.uuid4().hex}"
    run("nft", "-f", "-", input=f"table ip {name} {{\nchain cut {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
    return lambda: run("nft", "delete", "table", "ip", name)


def hosts(machines):
    return "{" + ",".join(m.host for m in machines) + "}"


def cut(side, dice):
    ways = [(side, [m for m in everyone if m not in side])]
    ways.append(ways[0][::-1])
    note("partition", side)
    return firewall("".join(f"ip saddr {hosts(a)} ip daddr {hosts(b)} drop\n" for a, b in dice.sample(ways, dice.choice([1, 2, 2, 2]))))


def claim(candidates, count):
    with lock:
        taken = [m for m in candidates if not m.busy][:count]
        for m in taken:
            m.busy = True
    return taken


def tool(*args):
    try:
        done = subprocess.run([program, *map(str, args)], capture_output=True, text=True, timeout=40)
        say(args[0], "exits with", done.returncode, (done.stdout + done.stderr).strip()[-200:].replace("\n", " | "))
    except subprocess.TimeoutExpired:
        say(args[0], "was ended after 40 s")


def fault(kind, dice, left):
    hold = min(dice.choice([dice.uniform(0.2, 3), dice.uniform(3, 12), dice.uniform(12, 35), dice.uniform(o.longest / 2, o.longest)]), left + 2)
    pool = {"night": part_time, "slow": disks, "power": disks, "blackout": disks, "backup": nodes, "purge": nodes}.get(kind, everyone)
    share = {"many": dice.choice([0.2, 0.3, 0.5]), "split": dice.choice([0.2, 0.5]), "night": 1, "blackout": 1}.get(kind, 0)
    order = dice.sample(pool, len(pool))
    if not share and dice.random() < 0.5:
        order.sort(key=lambda m: m not in nodes[:3])  # the busiest
    victims = claim(order, max(1, round(share * len(pool))))
    if not victims:
        return
    say(kind, f"for {hold:.1f} s:", *[m.name for m in victims[:8]], f"({len(victims)})")
    first = victims[0]
    if kind in ("kill", "term", "pause", "many", "night"):
        signals = {"kill": signal.SIGKILL, "term": signal.SIGTERM, "pause": signal.SIGSTOP}
        away(victims, signals.get(kind) or dice.choice(list(signals.values())), hold)
    elif kind == "flap":
        for _ in range(4):
            away(victims, signal.SIGKILL, dice.random())
            time.sleep(dice.uniform(0, 3))
    elif kind in ("isolate", "split", "restartcut"):
        heal = cut(victims, dice)
        time.sleep(hold)
        if kind == "restartcut":
            away(victims, dice.choice([signal.SIGKILL, signal.SIGTERM]), 0)
            time.sleep(dice.uniform(0, 5))
        heal()
    elif kind == "slow":
        first.throttle(dice.choice([5, 20, 20, 50]))
        time.sleep(hold)
        first.throttle(0)
    elif kind in ("power", "blackout"):
        heal = cut(victims, dice) if kind == "power" and dice.random() < 0.4 else None  # so that it has queued writes
        time.sleep(8 if heal else 0)
        halt(victims, signal.SIGKILL)
        for m in victims:
            m.lose_power()
        time.sleep(hold / 8)
        start(victims)
        if heal:
            heal()
    elif kind == "backup" and first.program == program:
        tool("backup", "--dir", first.dir, "--into", f"{first.dir}.backup", "--keep", 2, "--verify")
    elif kind == "purge" and first.program == program:
        tool("purge", "--dir", first.dir)
    elif kind not in ("backup", "purge"):
        raise ValueError(kind)
    for m in victims:
        m.busy = False


def harm(dice):
    while time.sleep(dice.uniform(1, 10)) or time.time() < end:
        fault(dice.choice(o.faults.split(",")), dice, end - time.time())


def upgrade(dice):
    waiting = dice.sample(everyone, len(everyone))
    time.sleep(12)
    while waiting:
        for m in claim(waiting, 1):
            waiting.remove(m)
            halt([m], dice.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
            if o.home_lease:
                m.set("home_lease", f'"{o.home_lease}"')
            m.program = program
            start([m])
            m.busy = False
            say("upgraded", m.name)
        time.sleep(max(0.05, 0.7 * o.seconds / len(everyone) - 0.5))


def revive(_):
    """A process that ends by itself is a finding. It is started again, so that the rest of the history can be judged."""
    while time.sleep(0.2) or not calm.is_set():
        for m in everyone if len(everyone) < 100 or time.time() % 5 < 0.2 else []:
            if not m.busy and m.dead() and claim([m], 1):
                if m.dead():
                    problems.append(f"{m.name} exited by itself at {time.time():.1f}, with {m.child and m.child.poll()}")
                    note("down", [m], Detail="exited", Killed=micros() - 400_000)
                    time.sleep(2)
                    start([m])
                m.busy = False


def thread(job, number):
    def guarded():
        try:
            job(random.Random(o.seed * 100 + number))
        except Exception:
            problems.append("THE SCRIPT FAILED: " + traceback.format_exc())
    t = threading.Thread(target=guarded, daemon=True)
    t.start()
    return t


def await_ready(seconds):
    deadline, opener = time.time() + seconds, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for m in nodes:
        while True:
            try:
                opener.open(m.url + "/readyz", timeout=5).close()
                break
            except OSError as e:
                if time.time() > deadline:
                    raise RuntimeError(f"{m.name} is not ready: {e.read() if hasattr(e, 'read') else e}")
                time.sleep(0.2)


try:
    if o.init:
        run(o.earlier or program, "cluster", "init", "--dir", net, "--base-port", 12000, *o.init.split())
    listed = json.loads((net / "cluster.json").read_text())["nodes"]
    nodes = [Machine(n["dir"], n["peer_addr"], n["url"]) for n in listed]
    helpers = [Machine(n["mirror_dir"], n["mirror_addr"], None) for n in listed if "mirror_dir" in n]
    helpers += [Machine(s["dir"], s["addr"], None) for n in listed for s in n.get("shelves", [])]
    everyone = nodes + helpers
    part_time = nodes[len(nodes) - int((re.search(r"--part-time (\d+)", o.init) or [0, 0])[1]):]
    disks = sorted(everyone, key=lambda m: m.name)[:o.disks]
    for i, m in enumerate(nodes):
        if i % 2:
            m.set("kept_mib", 0)
        if o.home_lease and not o.earlier:
            m.set("home_lease", f'"{o.home_lease}"')
    for m in disks:
        m.give_disk()
    if o.closed:
        firewall(f"ip daddr {hosts(nodes[-o.closed:])} ct state new drop\n")
    run(o.earlier or program, "cluster", "up", "--dir", net, "--wait", "3m")
    for m in everyone:
        m.adopt()
    for m in disks if o.init else nodes if o.home_lease else []:  # into its cgroups, or for its settings
        away([m], signal.SIGTERM, 0)
        await_ready(60)
    time.sleep(12 if helpers or o.closed else 2)
    notes.truncate(0)
    recorder = subprocess.Popen([bench, "record", "--dir", net, "--out", o.dir / "history.jsonl", "--until", o.dir / "over", "--duration", "30m",
                                 "--seed", str(o.seed), *o.record.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "recording" not in (line := recorder.stdout.readline()):
        raise RuntimeError(line)
    say("recording")
    end, calm = time.time() + o.seconds, threading.Event()
    reviver = thread(revive, 0)
    for t in [thread(harm, 1 + i) for i in range(o.together)] + ([thread(upgrade, 99)] if o.earlier else []):
        t.join()
    say("calm")
    time.sleep(15)
    (o.dir / "over").touch()
    if recorder.wait():
        problems.append("the recorder failed: " + recorder.stdout.read())
    calm.set()
    reviver.join()
    for m in disks if o.memory_mib else []:
        say(m.name, "peaked at", int((m.memory / "memory.max_usage_in_bytes").read_text()) >> 20, "MiB; times at the limit:", (m.memory / "memory.failcnt").read_text().strip(),
            (m.memory / "memory.oom_control").read_text().split()[-2:])
finally:
    for m in globals().get("everyone", []):
        if hasattr(m, "pid") and not m.dead():
            os.kill(m.pid, signal.SIGKILL)
        if m.image and (m.dir / "log").exists():
            shutil.copy(m.dir / "log", o.dir / (m.name + ".first.log"))
for problem in problems:
    print("PROBLEM:", problem)
sys.exit(bool(problems))
