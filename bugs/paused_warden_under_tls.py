"""Under the node's own TLS, a reply to another machine waits 2 s for a warden that stands still. The control has no TLS."""
from lib import *
from http import client
import ssl


def scene():
    node, = up(alliance(1))
    node.must_put(record("one", "erosion"))
    sh("openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=node -days 2 2>/dev/null")
    node.stop().set(public=True, **({} if CONTROL else dict(tls_cert=os.path.abspath("cert.pem"), tls_key=os.path.abspath("key.pem"))))
    node.start()
    kind, more = (client.HTTPConnection, {}) if CONTROL else (client.HTTPSConnection, dict(context=ssl._create_unverified_context()))

    def search():  # another address counts as another machine
        c, began = kind(node.url.split("//")[1], source_address=("127.9.9.9", 0), timeout=30, **more), time.monotonic()
        try:
            c.request("GET", "/search?q=erosion")
            reply = c.getresponse()
            reply.read()
            return reply.status, round(time.monotonic() - began, 2)
        except Exception as error:
            return repr(error), round(time.monotonic() - began, 2)
    need(until(lambda: search()[0] == 200, 30), "no search is answered")
    tasks = "/proc/%d/task/" % node.process.pid
    for pid in need([int(pid) for task in os.listdir(tasks) for pid in open(tasks + task + "/children").read().split()], "no warden"):
        os.kill(pid, signal.SIGSTOP)
    replies = []

    def ask():
        while len(replies) < 800:  # the warden's socket holds a few hundred orders
            replies.append(search())
            time.sleep(0.04)
    clients = [threading.Thread(target=ask) for _ in range(4)]
    for c in clients:
        c.start()
    for c in clients:
        c.join()
    late = [r for r in replies if r[1] > 1.5]
    return bool(late), f"{len(late)} of {len(replies)} searches took over 1.5 s: {late}; others than 200: {[r for r in replies if r[0] != 200]}"


main(scene)
