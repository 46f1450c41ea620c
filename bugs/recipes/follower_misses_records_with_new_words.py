"""A follower of /changes with a condition passes some records under 0.5.0. After the upgrade they match, by their new words. Its cursor gets neither them nor a 410,
so its copy differs from a search for good. CONTROL=1 runs this release from the start. It needs $PREVIOUS."""
from shelving import *


def scene():
    node, = found([new_node("harbor")])
    need(not run_as(node, BIN if CONTROL else PREVIOUS).settles(30), node.why())
    node.must_put(*[record("r%d" % i, ["Côte survey", "C&ocirc;te survey"][i % 2]) for i in range(20)])
    copy, cursor = set(), "start"

    def follow():
        nonlocal cursor
        while True:
            status, page, _ = http("GET", node.url + "/changes?" + urllib.parse.urlencode({"q": "cote", "cursor": cursor}))
            if status in (400, 410) and cursor != "start":
                cursor = "start"
                copy.clear()
                continue
            need(status == 200 and page["coverage"]["status"] == "complete", page)
            copy.difference_update(d["id"] for d in page.get("deleted", []))
            copy.update(f["id"] for f in page["features"])
            cursor = page["cursor"]
            if not page.get("more"):
                return

    follow()
    need(not run_as(node, BIN).settles(30), node.why())
    node.must_put(record("later", "Côte survey"))
    time.sleep(10)
    follow()
    matches = {f["id"] for f in node.search(q="cote", limit=100)[1]["features"]}
    need(len(matches) == 21, matches)
    return copy != matches, "the follower has %d of the %d records that a search finds" % (len(copy), len(matches))


main(scene)
