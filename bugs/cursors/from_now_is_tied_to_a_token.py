"""`forward --from now` is given at sea with a token that turns out to be wrong. In port it is run again with the right one.
With the argument "plain" the second run has no flag. With "purge" all is forwarded, and the boat is then purged."""
from lib import *

MODE = (sys.argv[1:] or ["again"])[0]


def scene(root):
    boat, shore = lone(root, "boat", PORT), lone(root, "shore", PORT + 2)
    up([boat, shore])
    boat.must_put(record("before"))
    line = Line(PORT + 10, PORT + 2, up=False)
    run("forward", "--dir", boat.dir, "--to", line.url, "--token", shore.token if CONTROL else "an-earlier-token-0123456789", "--from", "now", "--retry-for", "1s", check=False)
    boat.must_put(record("at-sea"))
    done = forward(boat, shore, *([] if MODE == "plain" else ["--from", "now"]))
    if MODE != "purge":
        return done.returncode == 0 and list(held(shore)) != ["at-sea"], "exit code %d, the shore has %s, stderr %r" % (done.returncode, list(held(shore)), done.stderr)
    boat.must_put(record("secret"))
    need(forward(boat, shore).returncode == 0, "forward")
    need(until(lambda: boat.delete("secret")[0] in (204, 404), 30), "the delete")
    need(forward(boat, shore).returncode == 0 and "secret" not in held(shore), "forward of the delete")
    done = run("purge", "--dir", boat.dir, check=False)
    return done.returncode != 0, "every delete is forwarded, and purge exits with %d: %s" % (done.returncode, done.stderr.strip())


main(scene)
