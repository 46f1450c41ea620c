"""An end or a PM that first shows after 1,000 rows is passed over with no question.

The control has the same rows, with that one first."""
from lib import *

def ordered(usual, special):
    rows = [dict(id="r%d" % i, lat=41.5, lon=-70.6, **usual) for i in range(1500)]
    row = dict(id="a", lat=41.5, lon=-70.6, **special)
    return [row] + rows if CONTROL else rows + [row]


def lines(usual, special):
    return "".join(json.dumps(row) + "\n" for row in ordered(usual, special))


def table(usual, special):
    names = ["id", "lat", "lon", *special]
    return ",".join(names) + "\n" + "".join(",".join(str(row.get(name, "")) for name in names) + "\n" for row in ordered(usual, special))


DAY, MOMENT = dict(date="2020-01-01"), dict(date="2020-01-01", time="09:30")
# A name, the file, its flags, and a search that must find the row a.
CASES = [
    ("end_date in JSON", lines(DAY, dict(date="2023-04-02", end_date="2023-05-01")), [], {"datetime": "2023-04-20T00:00:00Z"}),
    ("end_time in a table", table(MOMENT, dict(date="2023-04-02", time="09:30", end_time="17:00")), [], {"datetime": "2023-04-02T12:00:00Z"}),
    ("ampm in JSON", lines(MOMENT, dict(date="2023-04-02", time="02:30", ampm="PM")), [], {"datetime": "2023-04-02T14:30:00Z"}),
]


def scene():
    node = up(alliance(1))[0]
    wrong = []
    for n, (name, text, flags, wanted) in enumerate(CASES):
        source = "case%d" % n
        with open(source, "w", encoding="utf-8") as file:
            file.write(text)
        done = run("import", "--url", node.url, "--token", node.token, "--source", source, "--id-prefix", source + "-", *flags, source, check=False)
        need(done.returncode == 0 or done.returncode == 1 and not CONTROL, name + ": " + done.stdout + done.stderr)
        stored = node.get(source + "-a")
        if done.returncode == 1 and stored[0] == 404:
            say(name, "is refused:", done.stderr.splitlines()[-1])
            continue
        need(stored[0] == 200, name + ": " + brief(stored))
        page = node.search(ids=source + "-a", **wanted)
        need(page[0] == 200 and page[1]["coverage"]["status"] == "complete", brief(page))
        properties = stored[1]["properties"]
        say(name, "exit", done.returncode, [properties.get(p) for p in ("datetime", "start_datetime", "end_datetime", "tidewater:text")], stored[1]["geometry"], "found:", bool(page[1]["features"]))
        if not page[1]["features"]:
            wrong.append("%s (%s)" % (name, urllib.parse.unquote(urllib.parse.urlencode(wanted))))
    return bool(wrong), "loaded with no question, and missed by a complete search: " + "; ".join(wrong) if wrong else "each row is found, or was refused"


main(scene)
