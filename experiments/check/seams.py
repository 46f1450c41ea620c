#!/usr/bin/env python3
"""Plays random operator's commands against a model of one archive, and after each asks every machine by each of the ways to find a record.

Usage: seams.py BIN PHOTO SEED STEPS [paired] [shelved] [office] [upgrade], in an empty folder, as root, in a network namespace of its own.
An office is part-time, and behind a firewall that lets no call in.
"""
import copy, csv, json, os, pathlib, random, re, shutil, signal, subprocess, sys, time, urllib.error, urllib.parse, urllib.request
from collections import Counter

folder, photo, seed, steps, *kind = sys.argv[1:]
dice, new = random.Random(int(seed)), folder + "/tidewater"
program = folder + "/release" if "upgrade" in kind else new
os.environ["XDG_STATE_HOME"] = os.path.abspath("state")
cases, bad, played = Counter(), Counter(), Counter()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def tw(*args, want=(0,)):
    done = subprocess.run([program, *map(str, args)], capture_output=True, text=True, timeout=200)
    said = (done.stdout + done.stderr).strip().replace("\n", " | ")
    print(f"  {' '.join(str(a) for a in args if not str(a).startswith('http'))[:110]} -> {done.returncode}: {said[-330:]}", flush=True)
    if want and done.returncode not in want:
        raise RuntimeError(f"{args[0]} exited with {done.returncode}")
    return done.returncode


def ask(url, token=None, method="GET", body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"Authorization": "Bearer " + token} if token else {}, method=method)
    try:
        reply = opener.open(request, timeout=40)
    except urllib.error.HTTPError as e:
        reply = e
    except OSError:
        return 0, None
    data = reply.read()
    return reply.status, json.loads(data) if data[:1] == b"{" else data


def check(name, ok, *detail):
    cases[name] += 1
    if not ok:
        bad[name] += 1
        print("VIOLATION", name, *[str(d)[:500] for d in detail], flush=True)


def setting(where, name, value):
    for path in pathlib.Path(where).glob("*.toml"):
        if path.name == "tidewater.toml" or path.name == "mirror.toml" and name == "thesaurus":
            path.write_text(f'{name} = "{value}"\n' + re.sub(rf"(?m)^{name} = .*\n", "", path.read_text()))


def stop(where, how):
    pid = int(open(where + "/pid").read())
    os.kill(pid, how)
    while re.search(r"[^Z\s]", subprocess.run(["ps", "-L", "-o", "state=", "-p", str(pid)], capture_output=True, text=True).stdout):
        time.sleep(0.05)


def start(where):
    subprocess.Popen([program, "serve", "--dir", where], stderr=open(where + "/log", "a"))
    time.sleep(0.5)


def firewall(name, rules):
    subprocess.run(["nft", "-f", "-"], input=f"table ip {name} {{\nchain c {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n", text=True, check=True)


def word():
    return "".join(dice.choice("bdfgklmnprtvz") + dice.choice("aiou") for _ in range(5))


office = "office" in kind
shelves = ["--shelves", "2", "--head-records", "8"] if "shelved" in kind else []
tw("cluster", "init", "--dir", "net", "--nodes", 4, "--base-port", 12000, *shelves, *["--mirrors"] * ("paired" in kind))
nodes = json.load(open("net/cluster.json"))["nodes"]
owner, home, archive = nodes[0], "net/a0000", "a0000"
host = owner["peer_addr"].split(":")[0]
helpers = ["net/" + d for d in [owner.get("mirror_dir")] + [s["dir"] for s in owner.get("shelves", [])] if d]
writer = ["--url", owner["url"], "--token-file", home + "/write.token"]
readers = [(owner["url"], owner["token"], True), (owner["url"], None, False), (nodes[1]["url"], nodes[1]["token"], False), (nodes[2]["url"], None, False)]
readers += [(owner["mirror_url"], token, bool(token)) for token in (owner["token"], None) if "paired" in kind]
open("thesaurus.csv", "w").write("gulfweed,sargassum\n")
json.dump({"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"name": "Cove"}, "geometry": {"type": "Point", "coordinates": [-76, 37]}}]}, open("zones.geojson", "w"))


def modernise(where):
    setting(where, "thesaurus", os.path.abspath("thesaurus.csv"))
    setting(where, "home_lease", "10m")


everyone = [str(p.parent) for p in pathlib.Path("net").glob("*/*.toml") if p.name != "shelves.toml"]
for where in everyone if program == new else []:
    modernise(where)
if office:
    shore_side = ",".join(n["peer_addr"].split(":")[0] for n in nodes[1:])
    firewall("office", f"ip saddr {{{shore_side}}} ip daddr {host} ct state new drop")
tw("cluster", "up", "--dir", "net")
subprocess.run([new, "cluster", "up", "--dir", "shore", "--nodes", "1", "--base-port", "12200"], check=True, capture_output=True)
shore = json.load(open("shore/cluster.json"))["nodes"][0]

# The model. A record's id is its only word, which no other record has.
m = {"rows": {word(): {"own": i % 7 == 0, "placed": i % 3 > 0} for i in range(60)}, "photos": {}, "album hidden": False, "holds back": False}
gone, forwards = set(), True


def visible(insider):
    rows = {id for id, r in m["rows"].items() if insider or not r["own"]}
    return rows | {id + ".jpg" for id, p in m["photos"].items() if insider or not (p["own"] or p["held"] or m["album hidden"])}


def sync_rows():
    with open("log.csv", "w", newline="") as f:
        csv.writer(f).writerows([["id", "time", "zone", "title", "tidewater:visibility"]] + [
            [id, "2024-05-06T10:00:00Z", "Cove" if r["placed"] else "", f"Sargassum {id}", "own" if r["own"] else "public"] for id, r in m["rows"].items()])
    return ["import", *writer, "--source", "log", "--sync", "--whole", "log.csv", *["--place-column", "zone", "--places", "zones.geojson"] * (program == new)]


def sync_photos():
    os.makedirs("album", exist_ok=True)
    for name in set(os.listdir("album")) - {id + ".jpg" for id in m["photos"]}:
        os.remove("album/" + name)
    for id in m["photos"]:
        if not os.path.exists(f"album/{id}.jpg"):
            shutil.copy(photo, f"album/{id}.jpg")
    return ["import", *writer, "--source", "album", "--sync", "--visibility", "own" if m["album hidden"] else "public", "album"]


def patiently(url, token, good=None):
    """By default it waits for an answer that has asked the archive, or whose as_of covers all writes so far."""
    began = time.strftime("%FT%T", time.gmtime(time.time() + 1))
    good = good or (lambda status, page: status == 200 and (page["coverage"]["eligible"] or page["coverage"]["as_of"] > began))
    for _ in range(90):
        if good(*(reply := ask(url, token))):
            break
        time.sleep(0.5)
    return reply


def verify(readers=readers, archive=archive, cut=False):
    for url, token, insider in readers:
        want, at = visible(insider), (url, "with a token" if token else "with none")
        base = f"{url}/search?collections={archive}&limit=1000&deadline_ms=3000" + "&min_coverage=0" * cut
        status, page = patiently(base + "&count=true", token)
        check("heals", status == 200, at, page)
        if status != 200:
            continue
        if cut:
            check("a cut-off node says so", page["coverage"]["status"] == "partial", page["coverage"])
            if "unconfirmed_since" not in page["coverage"]:
                return print("  no home lease")
        got = {f["id"] for f in page["features"]}
        check("saved", want <= got, at, want - got)
        check("deleted or hidden", got <= want and page["numberMatched"] == len(got), at, got - want)
        if program != new:
            continue
        rows = {id for id in want if id in m["rows"]}
        status, page = patiently(base + "&bbox=-77,36,-75,38&unplaced=true", token)
        placed = {id for id in rows if m["rows"][id]["placed"]}
        check("places and unplaced", status == 200 and {f["id"] for f in page["features"]} == placed and page.get("numberUnplaced") == len(rows - placed), at, status, page.get("numberUnplaced"), len(rows - placed))
        if url != shore["url"]:
            status, page = patiently(base + "&q=gulfweeds&synonyms=true&stem=true&highlight=true", token)
            check("synonyms and snippets", status == 200 and {f["id"] for f in page["features"]} == rows and all(
                f["properties"]["tidewater:snippet"]["marks"] == [[0, 9]] for f in page["features"]), at, page)
        unseen = sorted((visible(True) | gone) - want)
        sample = dice.sample(sorted(want), 3) + dice.sample(unseen, min(3, len(unseen))) + sorted(touched & (visible(True) | gone))
        status, page = patiently(base + "&match=any&sortby=-relevance&q=" + "+".join(id[:10] for id in sample), token)
        check("any word", status == 200 and {f["id"] for f in page["features"]} == set(sample) & want, at, sample, page)
        for id in sample:
            status, reply = patiently(f"{url}/suggest?q={id[:8]}&collections={archive}&deadline_ms=3000", token, lambda s, r: cut or s == 200 and r["asked"] and not r.get("missing"))
            offered = status == 200 and id[:10] in [s["text"] for s in reply["suggestions"]]
            check("suggestions", offered == (id in want) or cut and not offered, at, id, id in want, reply)
            if id.endswith(".jpg"):
                status, picture = patiently(f"{url}/collections/{archive}/thumbnails/{id}", token, lambda s, r: cut or s in (200, 404))
                check("thumbnails", status == 503 if cut else status == 200 and picture[:2] == b"\xff\xd8" if id in want else status == 404, at, id, status)


def change():
    """Changes the model, and returns the command that is to make the archive follow."""
    rows, photos = m["rows"], m["photos"]
    what = dice.choice(["rows", "rows", "delete"] + ["photos", "photos", "album", "hide a photo", "publish"] * (program == new))
    played[what] += 1
    touched.clear()
    if what == "rows":
        for id in dice.sample(sorted(rows), 2):
            del rows[id]
            gone.add(id), touched.add(id)
        for id in dice.sample(sorted(rows), 3):
            rows[id][dice.choice(["own", "own", "placed"])] ^= True
            touched.add(id)
        rows.update({word(): {"own": dice.random() < 0.3, "placed": dice.random() < 0.5} for _ in range(dice.choice([3, 20]))})
        return sync_rows()
    if what == "delete":
        id = dice.choice(sorted(rows))
        del rows[id]
        gone.add(id), touched.add(id)
        return ["delete", *writer, "--archive", archive, "--id", id]
    if what == "hide a photo" and photos and not is_cut:
        id = dice.choice(sorted(photos))
        for _ in range(30):
            if ask(f"{owner['url']}/collections/{archive}/items/{id}.jpg", owner["token"], "PATCH", {"properties": {"tidewater:visibility": "own"}})[0] == 200:
                break
            time.sleep(1)
        else:
            raise RuntimeError("the PATCH was never acknowledged")
        photos[id].update(own=True, held=False)
        m["holds back"] = True
        touched.add(id + ".jpg")
        return sync_photos()
    if what == "publish" and photos:
        for p in photos.values():
            p["held"] = False
        return ["publish", *writer, "--source", "album"]
    if what == "album" and photos:
        m["album hidden"] ^= True
        touched.add(dice.choice(sorted(photos)) + ".jpg")
        return sync_photos()
    if len(photos) > 3:
        id = dice.choice(sorted(photos))
        del photos[id]
        gone.add(id + ".jpg"), touched.add(id + ".jpg")
    photos.update({word(): {"own": False, "held": m["holds back"]} for _ in range(3)})
    return sync_photos()


def export(cut=False):
    token = dice.choice([[], ["--token", owner["token"]]])
    if tw("export", "--url", owner["url"], "--archive", archive, "-o", "out.ndjson", "--min-coverage", 0 if cut else 1, "--retry-for", "3s" if cut else "40s", *token, want=(1, 3) if cut else (0,)) != 1:
        records = [json.loads(line) for line in open("out.ndjson")]
        check("export", {r["id"] for r in records} == visible(bool(token)) and all(
            r["assets"]["thumbnail"]["href"].startswith("data:") for r in records if r["id"].endswith(".jpg")), {r["id"] for r in records} ^ visible(bool(token)))


def forward(cut=False):
    if forwards and tw("forward", "--dir", home, "--to", shore["url"], "--token", shore["token"], "--retry-for", "3s" if cut else "40s", want=(0, 1) if cut else (0,)) == 0:
        verify([(shore["url"], shore["token"], True), (shore["url"], None, False)])


def purge():
    forward()
    tw("purge", "--dir", home)
    if "paired" in kind:
        for _ in range(6):
            if tw("purge", "--dir", home + "-mirror", want=None) == 0:
                break
    for where in [home, *helpers]:
        for path in pathlib.Path(where, "data").rglob("*"):
            try:
                data = path.read_bytes()
            except OSError:
                continue
            check("purge", not (left := [id for id in gone if id[:10].encode() in data]), path, left)


def ready(seconds):
    for _ in range(2 * seconds):
        if (reply := ask(owner["url"] + "/readyz"))[0] == 200:
            return True
        time.sleep(0.5)
    print("  not ready:", reply)


def restore():
    global m, forwards
    tw("backup", "--dir", home, "--into", "backups", "--keep", 2)
    saved, older = copy.deepcopy(m), dice.random() < 0.7
    if older:
        tw(*change())
    stop(home, dice.choice([signal.SIGTERM, signal.SIGKILL]))
    tw("restore", "--dir", home, "--from", "backups")
    start(home)
    if "paired" not in kind and not ready(8):
        stop(home, signal.SIGTERM)
        tw("accept-loss", "--dir", home)
        start(home)
        gone.update(visible(True))
        m = saved
        gone.difference_update(visible(True))
    check("heals", ready(60))
    for old in pathlib.Path(home).glob("data-until-*"):
        shutil.rmtree(old)
    if forwards and tw("forward", "--dir", home, "--to", shore["url"], "--token", shore["token"], want=(0, 1)):
        forwards = False
        for place in pathlib.Path(home).glob("forwarded-to-*"):
            place.unlink()
    elif forwards:
        forward()


def cut_off():
    global is_cut
    others = ",".join(n["peer_addr"].split(":")[0] for n in nodes[1:])
    firewall("cut", f"ip saddr {host} ip daddr {{{others}}} drop\nip daddr {host} ip saddr {{{others}}} drop")
    time.sleep(13)
    is_cut = True
    command = change()
    code = tw(*command, "--retry-for", "2s", want=(0, 1, 4))
    played[f"exit {code} while cut off"] += 1
    if code == 4:
        verify(readers[:2], cut=True)
        page = ask(f"{nodes[1]['url']}/search?collections={archive}&min_coverage=0")[1]
        check("a cut-off node says so", page["coverage"]["status"] == "partial" and not page["features"], page)
        for also in dice.sample(["export", "forward", "backup", "purge"], 2):
            played[also + " while cut off"] += 1
            if also in ("export", "forward"):
                globals()[also](cut=True)
            else:
                tw(also, "--dir", home, *["--into", "backups"] * (also == "backup"), want=None)
    if dice.random() < 0.5:
        stop(home, dice.choice([signal.SIGTERM, signal.SIGKILL]))
        start(home)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    is_cut = False
    check("heals", ready(60))
    if code == 4:
        verify()  # before the command is run again
    tw(*command)


touched, is_cut = set(), False
try:
    tw(*sync_rows())
    if program != new:
        tw(*change())
        forward()
        for where in dice.sample(everyone, len(everyone)):
            stop(where, dice.choice([signal.SIGTERM, signal.SIGKILL]))
            modernise(where)
            old, program = program, new
            start(where)
            program = old
            tw(*change())
            verify()
        program = new
        tw(*sync_rows())
    if office:
        tw("steward", "part-time", archive, "--dir", "net", "--url", nodes[1]["url"])
    for step in range(int(steps)):
        what = dice.choice(["change"] * 4 + ["export", "forward", "purge", "kill"] + ["restore"] * (2 if step > int(steps) / 2 else 0) + ["cut_off"] * (0 if "paired" in kind else 2))
        print(time.strftime("%T"), step, what, flush=True)
        played[what] += 1
        if what == "change":
            tw(*change())
        elif what == "kill":
            stop(where := dice.choice([home, *helpers]), signal.SIGKILL)
            if helpers and where != home or "paired" in kind:
                verify(readers[2:4])
            start(where)
            ready(60)
        else:
            globals()[what]()
        verify()
finally:
    print(dict(played))
    for name in sorted(cases):
        print(f"{name:28} {cases[name]:9} cases {bad[name]:6} violations")
sys.exit(2 if bad else 0)
