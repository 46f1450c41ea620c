"""Items of another STAC server pass for a node's own if their links are in the order of stac-fastapi's, so their other text is not searched.

The control has the same links in another order."""
from lib import *

HOME = "https://stac.example.org"
LINKS = [("self", HOME + "/collections/coast/items/a"), ("parent", HOME + "/collections/coast"), ("collection", HOME + "/collections/coast"), ("root", HOME + "/")]
ITEM = dict(record("a", platform="Petrel", mission="kelp watch"), stac_version="1.0.0", collection="coast", assets={},
            links=[{"rel": rel, "href": href} for rel, href in (LINKS[::-1] if CONTROL else LINKS)])
# A name, the file, its flags, and a search that must find the row a.
CASES = [("an Item", json.dumps({"type": "FeatureCollection", "features": [ITEM]}), [], {"q": "kelp"})]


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
