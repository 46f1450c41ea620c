"""A column that says its own zone is read in that of another column, even after the import has asked for --timezone and got it.

The control gives the same moments in one zone."""
from lib import *

NEW_YORK = ["--timezone", "America/New_York"]
# A name, the file, its flags, and a search that must find the row a.
CASES = [
    ("a local end after a start in UTC", "id,start_utc,%s\na,2023-04-03 10:00,%s\n" % (("end_utc", "2023-04-04 01:30") if CONTROL else ("end_local", "2023-04-03 21:30")),
     NEW_YORK, {"datetime": "2023-04-04T01:00:00Z"}),
    ("an end with its own column of zones", "id,start,timezone,end,end_timezone\na,2023-04-02 09:30,America/New_York,%s\n" % ("2023-04-03 14:00,America/New_York" if CONTROL else "2023-04-03 11:00,America/Los_Angeles"),
     [], {"datetime": "2023-04-03T17:00:00Z"}),
    ("a local date with a time in UTC", "id,%s,Time (UTC)\na,%s,01:30\n" % (("Date (UTC)", "2023-04-03") if CONTROL else ("Date (local)", "2023-04-02")),
     NEW_YORK, {"datetime": "2023-04-03T01:30:00Z"}),
    ("a date in UTC with a local time", "id,%s,Time (local)\na,2023-04-03,09:30\n" % ("Date (local)" if CONTROL else "Date (UTC)"),
     NEW_YORK, {"datetime": "2023-04-03T13:30:00Z"}),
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
