"""A cell that holds a list of texts as JSON, or a code with several points, is stored as text and is not searched.

The control writes the list as Python does, and the code with hyphens."""
from lib import *

# A name, the file, its flags, and a search that must find the row a.
CASES = [
    ("a list", "id,date,title,species\na,2023-04-02,haul,%s\n" % ("\"['cod', 'eel']\"" if CONTROL else '"[""cod"", ""eel""]"'), [], {"q": "eel"}),
    ("a fishing area", "id,date,title,area\na,2023-04-02,haul,%s\n" % ("27-4-100" if CONTROL else "27.4.100"), [], {"q": '"27.4.100"'}),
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
