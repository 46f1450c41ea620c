"""A stall is a time in which a core ran nothing of ours, or the disk stored nothing. This notes stalls, shows them, and causes them.

  stalls.py watch              prints each stall of its cores and of the disk, until it is ended
  stalls.py explain STALLS     copies a step's output, and adds under each of a judge's violations the stalls soon after its request
  stalls.py cause LONGEST_MS   stalls its cores at random until it is ended, which needs root

A stall explains a failure, and never excuses one: no verdict reads these notes.
"""
import os
import random
import re
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

CORE_NAP, CORE_STALL = 0.01, 0.025
DISK_NAP, DISK_STALL = 0.5, 0.25
# No request of the recorder has a later deadline.
LONGEST_DEADLINE_MS = 5000
PARENT, SELF = os.getppid(), os.getpid()


def wanted() -> bool:
    """Holds until this program, or the one that started it, has ended."""
    return os.getppid() == (PARENT if os.getpid() == SELF else SELF)


def on_each_core(work: Callable[[int], None], beside: Callable[[], None]) -> None:
    """Runs work in a process for each core, and beside in this one."""
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:
            os.sched_setaffinity(0, {core})
            work(core)
            sys.exit()
    beside()


def note_stalls(what: str, act: Callable[[], None], longest: float, rest: float = 0) -> None:
    """Repeats an act, and prints the start in µs since 1970 and the length in ms of each that took too long."""
    began = time.time()
    while wanted():
        act()
        ended = time.time()
        if ended - began > longest:
            os.write(1, f"{began * 1e6:.0f}\t{(ended - began) * 1e3:.0f}\t{what}\n".encode())
        began = ended
        if rest:
            time.sleep(rest)
            began = time.time()


def watch_disk() -> None:
    with tempfile.TemporaryFile() as file:
        def store() -> None:
            os.pwrite(file.fileno(), b"x", 0)
            os.fdatasync(file.fileno())

        note_stalls("the disk", store, DISK_STALL, DISK_NAP)


def explain(notes: Path) -> None:
    rows = (line.split("\t") for line in notes.read_text().splitlines())
    stalls = sorted(((int(length), int(began) // 1000, what) for began, length, what in rows), reverse=True)
    sys.stdin = open(0, errors="replace")
    for line in sys.stdin:
        print(line, end="")
        if violation := re.search(r"sent (\d+) to \S+: (?:the reply came (\d+) ms after)?", line):
            sent = int(violation[1]) // 1000
            ended = sent + LONGEST_DEADLINE_MS + int(violation[2] or 0)
            near = [f"{what} for {length} ms at {began - sent:+} ms" for length, began, what in stalls if sent <= began + length and began <= ended]
            print(f"      {len(near)} stalls near that request, the longest first:", ", ".join(near[:5]))


def cause(longest: float) -> None:
    """Every core draws the same times. Half of the stalls are of all cores, as when a hypervisor stops a machine, and half of one."""
    cores, seed, start = sorted(os.sched_getaffinity(0)), random.random(), time.monotonic()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))

    def stall(core: int) -> None:
        dice, until = random.Random(seed), start
        while wanted():
            began = until + dice.expovariate(1 / (4 * longest))
            until = began + longest * dice.random() ** 2
            chosen = dice.choice([cores, [dice.choice(cores)]])
            time.sleep(max(began - time.monotonic(), 0))
            while core in chosen and time.monotonic() < until:
                pass

    def idle() -> None:
        while wanted():
            time.sleep(1)

    on_each_core(stall, idle)


match sys.argv[1:]:
    case ["watch"]:
        on_each_core(lambda core: note_stalls(f"core {core}", lambda: time.sleep(CORE_NAP), CORE_NAP + CORE_STALL), watch_disk)
    case ["explain", notes]:
        explain(Path(notes))
    case ["cause", longest]:
        cause(int(longest) / 1000)
    case _:
        sys.exit(__doc__)
