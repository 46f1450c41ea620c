"""During an upgrade from 0.4.0, a paired node is refilled and takes the lead again. Planners of both releases then reject
the proofs that honest members give about it, and blame those members. This runs `.ci/upgrade paired`, and has no control."""
import subprocess
import sys

done = subprocess.run([".ci/upgrade", "paired"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
print(done.stdout)
if "has rejected messages" in done.stdout:
    print("BUG: a node rejected messages of honest members")
    sys.exit(1)
print("SET-UP FAILED: the upgrade failed in another way" if done.returncode else "HOLDS: the upgrade passed")
sys.exit(2 if done.returncode else 0)
