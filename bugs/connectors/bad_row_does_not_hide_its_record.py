"""A row is changed to say `own`, and is bad for a cause that leaves its id and that cell plain to read. Its record stays public.

In the control the row is bad for its date."""
from lib import *

HEADER, OTHER = b"id,tidewater:visibility,date,title\n", b"wreck,,2023-04-03,wreck\n"
PUBLIC = b"nest,,2023-04-02,nest\n"
LATER = {"a bad date": b"nest,own,soon,nest\n" + OTHER} if CONTROL else {
    "a letter in Windows-1252": b"nest,own,2023-04-02,nest at the caf\xe9\n" + OTHER,
    "a comma in its title": b"nest,own,2023-04-02,nest, with eggs\n" + OTHER,
    "a quote in its title": b'nest,own,2023-04-02,"a "big" nest"\n' + OTHER,
    "an id that an earlier row has": PUBLIC + OTHER + b"nest,own,2023-04-02,nest\n",
}


def scene():
    node, public = up(alliance(1))[0], []
    for n, (name, rows) in enumerate(LATER.items()):
        def load(rows):
            open("case%d.csv" % n, "wb").write(HEADER + rows)
            return run("import", "--url", node.url, "--token", node.token, "--id-prefix", "%d-" % n, "case%d.csv" % n, check=False)

        need(load(PUBLIC + OTHER).returncode == 0 and node.get("%d-nest" % n)[0] == 200, "the first import")
        done = load(rows)
        need(done.returncode == 1, "the row is not bad")
        say(name + ":", done.stderr.splitlines()[0])
        status = node.get("%d-nest" % n)[0]
        need(status in (200, 404) and node.get("%d-nest" % n, node.token)[0] == 200, "the record cannot be read")
        if status == 200:
            public.append(name)
    return bool(public), "a reader with no token still gets the record of a row with: " + ", ".join(public) if public else "the record is hidden"


main(scene)
