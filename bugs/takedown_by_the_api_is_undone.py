"""A record of a followed source is deleted through the API, which acknowledges that. The next read brings it back.

The control also takes its row out of the file."""
from lib import *

ROWS = "id,date,title\nstatement,2023-04-13,witness statement\nsheen,2023-04-13,sheen\nscour,2023-04-13,scour\n"


def save(text):
    open("log.new", "w").write(text)
    os.rename("log.new", "log.csv")


def scene():
    node = alliance(1)[0]
    save(ROWS)
    with open(node.dir + "/tidewater.toml", "a") as settings:
        settings.write('\n[[source]]\nname = "daybook"\nevery = "5s"\ncommand = ["cat", "%s"]\n' % os.path.abspath("log.csv"))
    up([node])
    need(until(lambda: node.get("statement")[0] == 200, 30), "the source is not read")
    deleted = node.delete("statement")
    if deleted[0] in (400, 409):
        return False, "the delete is refused: " + brief(deleted)
    need(deleted[0] in (200, 204), brief(deleted))
    save((ROWS.replace("statement,2023-04-13,witness statement\n", "") if CONTROL else ROWS) + "later,2023-04-14,later\n")
    need(until(lambda: node.get("later")[0] == 200, 30), "the source is not read again")
    back = node.get("statement")[0] == 200
    return back, "the deleted record is served again" if back else "the record stays away"


main(scene)
