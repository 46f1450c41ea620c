"""A member was admitted by the card of `node init --alliance`, and has run since. The steward founds a new charter "with the old cards", as stewards.md says.
It is refused, and told that the member needs a new node. CONTROL=1 takes the card that is in the member's folder now."""
from lib import *


def scene():
    founders = up(found([new_node(name) for name in ("harbor", "survey")]))
    id = re.search(r"Alliance id: (\S+)", steward("list").stdout)[1]
    clients, addr = free_addr(), free_addr()
    run("node", "init", "--dir", "crew", "--archive", "crew", "--addr", addr, "--listen", clients, "--alliance", id)
    crew = Machine("crew", "crew", "http://" + clients, addr)
    shutil.copy(crew.card, "crew.json")
    steward("admit", "crew.json", via=founders[0])
    hand_roster([crew])
    up([crew])
    steward("init", dir="second")
    done = run("steward", "found", "--dir", "second", "--name", "Second", *[n.card for n in founders], crew.card if CONTROL else "crew.json", check=False)
    return done.returncode != 0 and "needs a new node" in done.stderr, (done.stderr or done.stdout).splitlines()[0]


main(scene)
