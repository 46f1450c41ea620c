"""A table with the columns datetime and end_datetime loses its ends if its times are in RFC 3339, even under --end.

The control writes the same times with no seconds and no zone."""
from lib import *

TABLE = "id,datetime,end_datetime,title\na,%s,mooring\n" % ("2023-04-02 09:30,2023-05-02 09:30" if CONTROL else "2023-04-02T09:30:00Z,2023-05-02T09:30:00Z")
WITHIN = {"datetime": "2023-04-20T00:00:00Z"}
# A name, the file, its flags, and a search that must find the row a.
CASES = [
    ("no flags", TABLE, [], WITHIN),
    ("--time and --end", TABLE, ["--time", "datetime", "--end", "end_datetime"], WITHIN),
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
