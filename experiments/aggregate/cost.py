#!/usr/bin/env python3
"""Compares the cost of a bay's aggregations with that of its count, on a running cluster that tidebench has loaded.

Usage: cost.py CLUSTER_DIR PLACES.geojson [REPEATS]

It prints the nodes' CPU time and the median wall time of a request, for the bays with the most records.
"new" asks what no node has kept an answer to; "again" repeats one request, with a write to every node before each round.
"""
import glob, http.client, json, statistics, sys, time, urllib.parse

folder, repeats = sys.argv[1], int(sys.argv[3]) if len(sys.argv) > 3 else 20
nodes = json.load(open(f"{folder}/cluster.json"))["nodes"]
pids = [int(open(f"{folder}/{n['dir']}/pid").read()) for n in nodes]
links = [http.client.HTTPConnection(urllib.parse.urlparse(n["url"]).netloc, timeout=15) for n in nodes]


def post(path: str, body: dict, node: int = 0) -> dict:
    links[node].request("POST", path, json.dumps(body), {"Authorization": "Bearer " + nodes[node]["token"]})
    reply = links[node].getresponse()
    text = reply.read()
    assert reply.status < 300, text
    return json.loads(text or "{}")


def cpu_ms() -> float:
    return sum(int(open(f).read().split()[0]) for pid in pids for f in glob.glob(f"/proc/{pid}/task/*/schedstat")) / 1e6


def write() -> None:
    for i, n in enumerate(nodes):
        post(f"/collections/{n['archive']}/bulk", {"type": "Feature", "id": "cost", "geometry": None, "properties": {"datetime": "2020-01-01T00:00:00Z"}}, i)


def aggregate(*names: str, **options: object) -> tuple[str, dict]:
    return "/aggregate", {"aggregations": names, **options}


year, tile = {"datetime_frequency_interval": "year"}, {"centroid_geotile_grid_frequency_precision": 11}
kinds = {
    "count": ("/search", {"count": True}),
    "total": aggregate("total_count", "collection_frequency"),
    "year": aggregate("datetime_frequency", **year),
    "month": aggregate("datetime_frequency"),
    "instrument": aggregate("instrument_frequency"),
    "keyword": aggregate("keyword_frequency"),
    "tile 11": aggregate("centroid_geotile_grid_frequency", **tile),
    "all four": aggregate("datetime_frequency", "instrument_frequency", "keyword_frequency", "centroid_geotile_grid_frequency", **year, **tile),
}
bays = [f["geometry"] for f in json.load(open(sys.argv[2]))["features"]]
sized = sorted(((post("/search", {"intersects": b, "count": True, "deadline_ms": 10000})["numberMatched"], i) for i, b in enumerate(bays)), reverse=True)
serial = time.time_ns() // 1000
for label, chosen in ("largest 3", sized[:3]), ("next 3", sized[3:6]):
    print(label, "bays:", [n for n, _ in chosen], "matches")
    for mode in "new", "again":
        cpu, wall = dict.fromkeys(kinds, 0.0), {kind: [] for kind in kinds}
        for _ in range(repeats):
            write()
            for kind, (path, body) in kinds.items():
                before = cpu_ms()
                for _, bay in chosen:
                    serial += 1
                    fresh = {"datetime": f"../9000-01-01T00:00:{serial // 10**6 % 60:02}.{serial % 10**6:06}Z"} if mode == "new" else {}
                    began = time.perf_counter()
                    post(path, {"intersects": bays[bay], "deadline_ms": 10000, **body, **fresh})
                    wall[kind].append(1000 * (time.perf_counter() - began))
                cpu[kind] += (cpu_ms() - before) / len(chosen) / repeats
        print(f"  {mode:5}", "; ".join(f"{k} {cpu[k]:.1f} ({cpu[k] / cpu['count']:.1f}x) {statistics.median(wall[k]):.1f}" for k in kinds))
