"""The changelog's step "import each earlier file once more, with --replace" doubles a file whose rows have no ids.

Usage: upgrade_reimport.py [span|photo] [COMMIT]     (default: span a09e045). Run it in a checkout.
  span   One row's datetime is outside its span, so the changelog says to add `--time datetime`. CONTROL=1 leaves that row and the flag out.
  photo  The file has year, month, day and DateTimeOriginal, and needs no flag. CONTROL=1 calls that column otherwise.
"""
# Replaces operator-8 and 8b: the lone node is vouched for at its upgrade.
import sys
from os import environ
sys.path.insert(0, environ["FINDS"] + "/operator")
from lib import *


def scene():
    kind, old = (sys.argv[1:] + ["span"])[0], release((sys.argv[2:] + ["a09e045"])[0])
    a, = alliance("a", binary=old)
    flags = []
    if kind == "span":
        rows = ["title,datetime,start_datetime,end_datetime,lat,lon"]
        rows += ["survey %d,2020-01-%02dT09:30:00Z,2020-01-01T00:00:00Z,2020-02-01T00:00:00Z,37.1,-76.3" % (i, i) for i in range(1, 21)]
        if not CONTROL:
            rows[-1], flags = rows[-1].replace("2020-01-20", "2021-01-20"), ["--time", "datetime"]
    else:
        rows = ["title,year,month,day,%s,lat,lon" % ("taken" if CONTROL else "DateTimeOriginal")]
        rows += ["survey %d,2021,4,%d,2021-04-%02d 09:30:00,37.1,-76.3" % (i, i, i) for i in range(1, 21)]
    open("surveys.csv", "w").write("\n".join(rows) + "\n")
    command = ["import", "surveys.csv", "--url", a.url, "--token-file", "a/write.token"]
    tw(*command, binary=old)
    if len(a.show(q="survey")[1]) != 20:
        raise Setup("the old release did not load the 20 rows")
    a.stop().start(TW)
    until(lambda: "nobody can confirm" in a.why(), 30, "it asks for vouch")
    tw("vouch", "--dir", a.dir)
    a.ready()
    tw(*command, "--replace", *flags)
    count = len(a.show(q="survey")[1])
    return count != 20, "the archive holds %d records for the file's 20 rows" % count


main(scene)
