"""One page of JSON has a cursor, and says that it is itself not truncated. CONTROL: it has only the cursor."""
from lib import *


def scene(root):
    node = lone(root, "harbor", PORT)
    up([node])
    page = dict(type="FeatureCollection", features=[record("r%d" % i) for i in range(8)], resume_from="a1b2", **({} if CONTROL else {"truncated": False}))
    code = load(node, file(root, "page.json", json.dumps(page))).returncode
    return code == 0, "the import of a first page exits with %d" % code


main(scene)
