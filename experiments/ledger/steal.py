#!/usr/bin/env python3
"""Takes half of the time from some of a cluster's processes, as the host of a virtual machine may.

    steal.py MEAN_MS SECONDS FOLDER...
"""

import os
import random
import signal
import sys
import time
from pathlib import Path


def main() -> None:
    mean, ends = float(sys.argv[1]) / 1000, time.monotonic() + float(sys.argv[2])
    pids = [int(Path(folder, "pid").read_text()) for folder in sys.argv[3:]]
    random.seed(1)
    while time.monotonic() < ends:
        for sent in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                os.kill(pid, sent)
            time.sleep(random.uniform(0, 2 * mean))


main()
