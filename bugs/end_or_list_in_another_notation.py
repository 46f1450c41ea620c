"""An end that is written in Chinese, in seconds or as a serial number is dropped with no question, and `List(a, b)` is cut at its comma.

The control writes the end as a date, and the list as JSON."""
from lib import *

ENDS = ["2020-03-01"] if CONTROL else ["2020年3月1日", "1583020800", "43891"]
TAGS = '[""kelp"", ""sand""]' if CONTROL else "List(kelp, sand)"


def scene():
    node = up(alliance(1))[0]

    def loaded(id, columns, cells):
        open(id + ".csv", "w", encoding="utf-8").write("id,date,%s\n%s,2020-02-01,%s\n" % (columns, id, cells))
        done = run("import", "--url", node.url, "--token", node.token, id + ".csv", check=False)
        need(done.returncode == 0 or not CONTROL, done.stderr)
        return done.returncode == 0 and node.get(id)[1]["properties"]

    wrong = ["the end " + end for n, end in enumerate(ENDS) if (got := loaded("end%d" % n, "end_date" if CONTROL else "hauled", end)) and got["end_datetime"] < "2020-03-01"]
    if (got := loaded("list", "tags", '"%s"' % TAGS)) and got.get("keywords") != ["kelp", "sand"]:
        wrong.append("the tags %s" % got.get("keywords"))
    return bool(wrong), "misread with exit 0: " + "; ".join(wrong) if wrong else "each is read rightly, or refused"


main(scene)
