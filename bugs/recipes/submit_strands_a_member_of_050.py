"""A steward whose key is offline signs `part-time`, and submits it, while one member runs 0.5.0. Nothing is checked, and the step settles. That member can read no later step:
none of its searches is complete, and it goes on answering a member that is removed afterwards. CONTROL=1 gives --url to `part-time`, which refuses. It needs $PREVIOUS."""
from shelving import *


def scene():
    first, _, _, gone, old = nodes = found([new_node(name) for name in ("harbor", "survey", "office", "crew", "earlier")])
    run_as(old, PREVIOUS)
    up(nodes)
    old.must_put(record("for-members", "erosion", **{"tidewater:visibility": "members"}))
    need(until(lambda: http("GET", gone.url + "/search?q=erosion", token=gone.token)[1].get("features"), 40), "the record is not found")
    run("steward", "part-time", "office", "--dir", "steward", *(["--url", first.url] if CONTROL else []), check=False)
    said = run("steward", "submit", "--dir", "steward", "--url", first.url, check=False)
    if said.returncode:
        return False, "submit refuses: " + said.stderr
    removal = run("steward", "remove", "crew", "--dir", "steward", "--url", first.url, "--wait", "10s", check=False)
    say(removal.stdout + removal.stderr)
    time.sleep(35)
    search = old.search(q="erosion")
    members = [m["archive"] for m in http("GET", old.url + "/network")[1]["members"]]
    say("the removed member:", brief(http("GET", gone.url + "/search?q=erosion&min_coverage=0", token=gone.token)))
    return search[0] != 200 or "crew" in members, "a search at the member of 0.5.0 gets %s, and its members are %s" % (brief(search), members)


main(scene)
