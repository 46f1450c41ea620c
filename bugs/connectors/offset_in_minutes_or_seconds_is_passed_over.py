"""A column that is named as an offset from UTC, in minutes or seconds, is passed over, and local times are stored as UTC.

The control gives the offset in hours."""
from lib import *

# A name, the file, its flags, and a search that must find the row a.
CASES = [
    (column, "id,datetime,%s\na,2023-04-02 09:30,%s\n" % (("utc_offset_hours", "-4") if CONTROL else (column, value)), [], {"datetime": "2023-04-02T13:30:00Z"})
    for column, value in [("utc_offset_seconds", "-14400"), ("utc_offset_minutes", "-240"), ("timezone_offset_min", "-240"), ("hours_from_utc", "-4")]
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
