"""Root is the first to run a node in a folder that belongs to the service's user, who must be able to open its files afterwards. CONTROL=1 leaves the folder to root."""
from lib import *


def scene(root):
    (a,) = alliance(root, 1)
    owner = 0 if CONTROL else 4321
    subprocess.run(["chown", "-R", str(owner), a.dir], check=True)
    a.start()
    until(a.ready, 10)
    a.stop()
    foreign = [name for folder, _, names in os.walk(a.dir) for name in names if os.stat(os.path.join(folder, name)).st_uid != owner]
    return bool(foreign), "%d files in the folder are not its owner's" % len(foreign)


main(scene)
