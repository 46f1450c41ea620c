"""Only the node of a pair is upgraded. It hides a record, and then its source. The mirror leads for one import of the unchanged file.
Both are upgraded, and the source is published. CONTROL=1: the mirror is upgraded from the start."""
from lib import *


def scene(root):
    os.environ["XDG_STATE_HOME"] = root
    a, b, c = nodes = alliance(root, 3, mirrors=True, program=os.environ["LAST"])
    a.mirror.program = BIN if CONTROL else os.environ["LAST"]
    up(nodes)
    paired(*nodes)
    to, table = ("--url", a.url + "," + a.mirror.url, "--token", a.token, "--source", "log"), os.path.join(root, "log.geojson")
    json.dump({"type": "FeatureCollection", "features": [record("nest"), record("buoy")]}, open(table, "w"))
    run("import", *to, table)
    need(a.write("PATCH", "items/nest", {"properties": {"tidewater:visibility": "own"}})[0] == 200, "no patch")
    run("import", *to, "--visibility", "own", table)
    a.stop()
    say(run("import", *to, table).stdout.strip().splitlines()[-1])
    up([a])
    paired(a)
    a.mirror.stop()
    a.mirror.program = BIN
    up([a])
    paired(a)
    run("import", *to, "--visibility", "public", table)
    need(until(lambda: b.get(a.name, "buoy")[0] == 200, 10), "the source is not published")
    shown = b.get(a.name, "nest")[0] == 200
    return shown, "the record that was hidden by itself " + ("is public" if shown else "stays hidden")


main(scene)
