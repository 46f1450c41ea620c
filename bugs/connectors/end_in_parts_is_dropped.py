"""An end that is given as a day of the year, a day or a month is dropped with no question.

The control adds the end's year and month."""
from lib import *

WITHIN = {"datetime": "1990-03-15T12:00:00Z"}
WHOLE = "id,year,month,day,end_year,end_month,end_day\na,1990,3,10,1990,3,20\n"
# A name, the file, its flags, and a search that must find the row a.
CASES = [
    ("Darwin Core", WHOLE if CONTROL else "occurrenceID,year,startDayOfYear,endDayOfYear\na,1990,69,79\n", [], WITHIN),
    ("end_month and end_day", WHOLE if CONTROL else "id,year,month,day,end_month,end_day\na,1990,3,10,3,20\n", [], WITHIN),
    ("end_day", WHOLE if CONTROL else "id,year,month,day,end_day\na,1990,3,10,20\n", [], WITHIN),
    ("end_month", WHOLE if CONTROL else "id,year,month,end_month\na,1990,2,4\n", [], WITHIN),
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
