"""As an export begins, another member deletes a record and purges, and corrects the date of its oldest record, which becomes the newest.
The record exists all along, so an export that exits with 0 must have it. The control does not purge."""
from lib import *


def scene(root):
    a, b, c = nodes = alliance(root, 3)
    up(nodes)
    dated = lambda id, year: record(id, datetime="%s-01-01T00:00:00Z" % year)
    a.must_put(*[dated("r%d" % year, year) for year in range(1100, 2300)])
    b.must_put(dated("moved", 1000))
    export = lambda url: run("export", "--url", url, "-o", root + "/all.ndjson", check=False)
    exported = lambda: {json.loads(line)["id"] for line in open(root + "/all.ndjson")}
    version = lambda: [m.get("manifest_version") for m in http("GET", a.url + "/network")[1]["members"] if m["archive"] == b.archive]
    for attempt in range(4 if CONTROL else 20):  # about one in four shows it
        need(until(lambda: export(a.url).returncode == 0 and len(exported()) == 1201, 40, 1), "no whole export")
        b.must_put(dated("moved", 1000))
        time.sleep(2)
        done = []

        def after(path, body, reply):
            if path.startswith("/changes") and not done:
                b.must_put(dated("gone", 1000)), b.delete("gone")
                done.append(CONTROL or say("purge:", last(run("purge", "--dir", b.dir), 1)))
                for year in (1001, 1002, 1003):  # b is now busy and has just signed a manifest, so its next must wait
                    was = version()
                    b.must_put(dated("moved", year))
                    until(lambda: version() != was, 5, 0.01)
                b.must_put(dated("moved", 2500))
        result = export(proxy(PORT + 30 + attempt, int(a.url.split(":")[2]), after=after))
        say(last(result, 1))
        if result.returncode == 0 and "moved" not in exported():
            return True, "the export exits with 0, its receipt says %s, and it lacks the record" % json.load(open(root + "/all.ndjson.receipt"))["coverage"]["status"]
    return False, "no export that exited with 0 lacked the record"


main(scene)
