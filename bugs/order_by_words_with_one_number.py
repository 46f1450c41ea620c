"""A page is sorted by a property whose values are words, but for one number. The words come by id, and nothing says so.

In the control all are words, and the order is refused."""
from lib import *


def scene():
    node = up(alliance(1))[0]
    platforms = {"a": "skiff", "b": "buoy", "c": "trawler", "d": "pier" if CONTROL else "7"}
    node.must_put(*(record(id, platform=platform) for id, platform in platforms.items()))
    status, page, _ = reply = node.search(sortby="+platform")
    if status == 400:
        return False, "the order is refused"
    need(status == 200, brief(reply))
    words = [platforms[f["id"]] for f in page["features"] if f["id"] != "d"]
    return words not in (sorted(words), []), "a %s page has them as %s" % (page["coverage"]["status"], words)


main(scene)
