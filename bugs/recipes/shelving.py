"""What the scripts about shelves share."""
from lib import *

PREVIOUS = os.path.abspath(shutil.which(os.environ.get("PREVIOUS", "tidewater-0.5.0")) or "tidewater-0.5.0")


def run_as(machine, program):
    """Stops a machine if it runs, and starts it with a program."""
    machine.stop().prefix = ["sh", "-c", 'shift; exec "$0" "$@"', program]
    return machine.start()


def add_shelf(node, n):
    shelf = Machine(node.archive, "shelf-%d" % n, addr="127.0.1.%d:%d" % (n, PORT + 200 + n))
    shelf.key = re.search(r"--key (\S+)", run("shelf", "init", "--dir", shelf.dir, "--card", node.card, "--addr", shelf.addr).stdout)[1]
    shelf.start()
    run("shelf", "add", "--dir", node.dir, "--addr", shelf.addr, "--key", shelf.key)
    return shelf


def shelves_of(node):
    return http("GET", node.url + "/network")[1].get("shelves") or {}


def await_shelved(node, records, seconds=90):
    """Waits until so many records are on shelves, and no job has run for three seconds."""
    def quiet():
        s = shelves_of(node)
        time.sleep(0.25)
        return s.get("shelved_records", 0) >= records and not any(s.get(k) for k in ("work", "short_of_copies", "unsketched", "matches_any_word"))
    need(until(lambda: all(quiet() for _ in range(12)), seconds), "the shelves did not settle: %s" % shelves_of(node))


def holds_text(dir, text):
    return subprocess.run(["grep", "-rlaF", text, dir], capture_output=True).returncode == 0
