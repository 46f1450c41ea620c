"""Most rows are removed from a followed source, so its reads are refused. `delete` then refuses one of those records, which no read would bring back,
and says to remove its row.

In the control only that row is removed, and the read deletes its record."""
from lib import *


def save(path, rows):
    open(path + ".new", "w").write("id,date,title\n" + "".join("f%d,2023,row %d\n" % (i, i) for i in rows))
    os.rename(path + ".new", path)


def scene():
    node, path = alliance(1)[0], os.path.abspath("log.csv")
    save(path, range(8))
    with open(node.dir + "/tidewater.toml", "a") as settings:
        settings.write('\n[[source]]\nname = "log"\nevery = "1s"\ncommand = ["cat", "%s"]\n' % path)
    up([node])
    need(until(lambda: node.get("f7")[0] == 200, 30), "the rows are not loaded")
    save(path, range(7 if CONTROL else 2))
    need(until(lambda: node.get("f7")[0] == 404 or "FAILING" in node.status(), 30), "the source is not read again")
    done = run("delete", "--url", node.url, "--token", node.token, "--id", "f7", check=False)
    stays = node.get("f7")[0] == 200
    return stays, "the record stays: " + done.stderr.strip() if stays else "the record is gone"


main(scene)
