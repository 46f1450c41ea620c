"""A follower of /changes with synonyms=true asks another member once, which has no thesaurus, and then goes back to its own.
That member must refuse the cursor, or the follower must get the record. In the control both have the thesaurus."""
from lib import *


def scene(root):
    a, b = nodes = alliance(root, 2)
    for n in nodes if CONTROL else [a]:
        open(n.dir + "/thesaurus.csv", "w").write("gulfweed,Sargassum\n")
        n.set(thesaurus="thesaurus.csv")
    up(nodes)
    a.must_put(record("first", "gulfweed"))
    changes = lambda n, **more: http("GET", n.url + "/changes?" + urllib.parse.urlencode(dict(q="gulfweed", synonyms="true", **more)))
    cursor, got = need(until(lambda: complete(r := changes(a, cursor="start")) and ids(r) and r, 35), "no first page")[1]["cursor"], ["first"]
    a.must_put(record("second", "Sargassum in long rows"))
    need(until(lambda: b.public(q="sargassum"), 35), "the write has not spread")
    for n in (b, a, a):
        say(n.name, brief(page := changes(n, cursor=cursor)))
        if page[0] in (400, 410):
            return False, "the cursor is refused"
        need(complete(page), "a page is not complete")
        cursor, got = page[1]["cursor"], got + ids(page)
        time.sleep(1)
    found = sorted(a.public(q="gulfweed", synonyms="true"))
    return set(got) != set(found), "the follower has %s, and the same search at the same node finds %s" % (got, found)


main(scene)
