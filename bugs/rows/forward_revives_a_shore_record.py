"""A boat carries a copy of the shore's records. The shore deletes one of them before the boat's next forward (in the control, after it)."""
from lib import *


def scene(root):
    boat, shore = lone(root, "boat", PORT), lone(root, "shore", PORT + 2)
    up([boat, shore])
    shore.must_put(*[record("wreck-%d" % n) for n in range(5)])
    copy = os.path.join(root, "chart.ndjson")
    run("export", "--url", shore.url, "--archive", "shore", "-o", copy)
    need(load(boat, "--source", "chart", copy).returncode == 0, "no copy")
    if CONTROL:
        forward(boat, shore)
    need(shore.delete("wreck-1")[0] == 204, "no delete")
    done = forward(boat, shore)
    back = held(shore).get("wreck-1")
    return bool(back), "forward exits with %d, and the deleted record %s" % (done.returncode, "is back, with the source " + back["properties"]["tidewater:source"] if back else "stays deleted")


main(scene)
