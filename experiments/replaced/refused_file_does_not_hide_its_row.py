"""Replaces connectors-2, whose cases share a node: once one hides its record, the next one's first import must say who may see it, and
needs another place than that record's.
A row is changed to say `own`, and its file is refused while its columns are chosen. Its record stays public.

    refused_file_does_not_hide_its_row.py [follow]

With `follow`, the node follows the file by a command. In the control the file is refused later, as another table."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../bugs"))
from lib import *

FOLLOWS = sys.argv[1:] == ["follow"]
FIRST = "id,date,lat,lon,title,depth\n" + "".join("%s,13/04/2023,37,-76,%s,5\n" % (id, id) for id in ("nest", "wreck", "reef", "bar"))


def table(columns, cells, above=""):
    return above + "id,%s,tidewater:visibility\n" % columns + "".join("%s,%s,%s\n" % (id, cells, "own" * (id == "nest")) for id in ("nest", "wreck", "reef", "bar"))


LATER = {"another table": table("date,colour,size", "13/04/2021,red,big")} if CONTROL else {
    "a new column of later dates": table("date,lat,lon,title,depth,reviewed", "13/04/2023,37,-76,x,5,15/01/2024"),
    "ambiguous dates": table("date,lat,lon,title,depth", "02/04/2023,37,-76,x,5"),
    "another datum": table("date,lat,lon,title,depth", "13/04/2023,37,-76,x,5", "# Datum: NAD27\n"),
}


def save(path, text):
    open(path + ".new", "w").write(text.replace(",37,", ",3%s," % path[-5]))  # by the number of its case
    os.rename(path + ".new", path)


def scene():
    node, public = alliance(1)[0], []
    files = {name: os.path.abspath("case%d.csv" % n) for n, name in enumerate(LATER)}
    for n, path in enumerate(files.values()):
        save(path, FIRST)
        if FOLLOWS:
            with open(node.dir + "/tidewater.toml", "a") as settings:
                settings.write('\n[[source]]\nname = "case%d"\nid_prefix = "%d-"\nevery = "1s"\ncommand = ["cat", "%s"]\n' % (n, n, path))
    up([node])
    for n, (name, path) in enumerate(files.items()):
        def sync(*flags):
            return run("import", "--url", node.url, "--token", node.token, "--id-prefix", "%d-" % n, "--sync", *flags, path, check=False)

        def status():
            return node.get("%d-nest" % n)[0]

        need(FOLLOWS or sync("--visibility", "public").returncode == 0, "the first import")
        need(until(lambda: status() == 200, 30), "the record is not public at first")
        save(path, LATER[name])
        if FOLLOWS:
            until(lambda: status() == 404, 25)
        else:
            done = sync()
            need(done.returncode == 1, "the file is not refused")
            say(name + ":", done.stderr.strip().splitlines()[-1])
        need(status() in (200, 404) and node.get("%d-nest" % n, node.token)[0] == 200, "the record cannot be read")
        if status() == 200:
            public.append(name)
    return bool(public), "a reader with no token still gets the record, after a refusal for: " + ", ".join(public) if public else "the record is hidden"


main(scene)
