"""A backup that has lost its data is restored into a folder that has only the key. `restore` fails, and must leave the folder as it was.

The control's backup is whole."""
from lib import *


def scene():
    node, = up(found([new_node("harbor")]))
    node.must_put(record("first"))
    run("backup", "--dir", node.dir, "--to", "backup")
    node.stop()
    if not CONTROL:
        sh("rm -r backup/store/*")
    os.mkdir("new", 0o700)
    shutil.copy(node.dir + "/node.key", "new")
    done = run("restore", "--dir", "new", "--from", "backup", check=False)
    need(CONTROL == (done.returncode == 0), done.stdout + done.stderr)
    say(done.stderr.strip())
    added = sorted(set(os.listdir("new")) & {"roster.pem", "tidewater.toml"})
    return done.returncode != 0 and bool(added), "restore exits with %d, and the folder gains %s" % (done.returncode, added)


main(scene)
