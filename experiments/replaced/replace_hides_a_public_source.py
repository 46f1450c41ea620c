"""Replaces review-2, since a source that has a record hidden by its own value now holds back its new rows.
A public table takes over one id from a hidden source, with --replace. Its other rows must stay public. A later row must be public,
or the import must say that it is held back, and `publish` must then show that row and not the hidden one."""
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/review")
from lib import *


def table(ids, note):
    return "id,date,lat,lon,notes\n" + "".join("%s,2023-04-02,37.5,-76.25,%s\n" % (id, note) for id in ids)


def scene(root):
    node, = alliance(root, 1, mirrors=0)
    up([node])
    ids = ["s%d" % i for i in range(200)]
    node.load("--source", "drafts", "--visibility", "own", save(root, "drafts.csv", table(["d1", "d2"], "draft")))
    node.load("--source", "survey", "--visibility", "public", save(root, "survey.csv", table(ids, "sounding")))
    path = save(root, "survey.csv", table(ids, "sounding") + "d1,2023-04-02,37.5,-76.25,final\n")
    for _ in range(2):
        node.load("--source", "survey", "--replace", path)
    old = node.count(q="sounding")
    done = node.load("--source", "survey", save(root, "survey.csv", open(path).read() + "s200,2023-04-02,37.5,-76.25,newcomer\n"))
    if "held back" in done.stdout + done.stderr:
        subprocess.run([environ["TIDEWATER"], "publish", "--url", node.url, "--token", node.token, "--source", "survey"], check=True)
    seen = old, node.count(q="newcomer"), node.count(q="final")
    return seen != (200, 1, 0), "a reader with no token gets %d of the 200 public rows, %d of 1 that came later, and %d hidden" % seen


main(scene)
