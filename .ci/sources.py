"""Checks that an archive follows PostgreSQL. Run it through .ci/sources."""

import json
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from typing import Any

WORK, ROWS = sys.argv[1], int(sys.argv[2])
with open(f"{WORK}/cluster/cluster.json") as file:
    NODES = json.load(file)["nodes"]
OWNER, OTHER = NODES[0], NODES[1]


def sql(text: str) -> None:
    subprocess.run(["psql", "-h", WORK, "-U", "postgres", "-q", "-v", "ON_ERROR_STOP=1", "-c", text], check=True, stdout=subprocess.DEVNULL)


def tidewater(*args: str) -> str:
    return subprocess.run([f"{WORK}/tidewater", *args], check=True, stdout=subprocess.PIPE, text=True).stdout


def get(node: dict[str, str], path: str) -> Any:
    with urllib.request.urlopen(urllib.request.Request(node["url"] + path, headers={"Authorization": "Bearer " + node["token"]})) as reply:
        return json.load(reply)


def records(source: str, node: dict[str, str] = OWNER) -> dict[str, Any]:
    """Any node but the owner may lack the newest, even after it has shown them."""
    page = get(node, f"/search?limit=1000&min_coverage=0&filter=%22tidewater:source%22='{source}'")
    return {feature["id"]: feature for feature in page["features"]}


def state(source: str) -> Any:
    return next(s for s in get(OWNER, "/network")["sources"] if s["name"] == source)


def until(what: str, holds: Callable[[], Any], seconds: float = 20) -> None:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() - began < seconds, f"{what}: {get(OWNER, '/network')['sources']}"
        time.sleep(0.1)
    print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)


def settle(source: str, reads: int = 4, seconds: float = 40) -> None:
    seen = set()

    def enough() -> bool:
        seen.add(state(source).get("last_success"))
        return len(seen) > reads
    until(f"{reads} reads of {source}", enough, seconds)


def follow(name: str, query: str, more: str = "") -> None:
    with open(f"{WORK}/cluster/{OWNER['dir']}/tidewater.toml", "a") as settings:
        settings.write(f"\n[[source]]\nname = '{name}'\nevery = '1s'\npostgres = 'host={WORK} user=postgres'\nquery = '''{query}'''\n{more}\n")


SHAPES = {
    "point": ("SRID=4326;POINT(-76.123456789012 37.5)", {"type": "Point", "coordinates": [-76.123456789012, 37.5]}),
    "no system": ("LINESTRING(1 2,3 4)", {"type": "LineString", "coordinates": [[1, 2], [3, 4]]}),
    "measured": ("SRID=4326;POINT ZM(1 2 3 4)", {"type": "Point", "coordinates": [1, 2, 3]}),
    "empty": ("SRID=4326;POLYGON EMPTY", None),
}


def set_up() -> None:
    values = ", ".join(f"('{name}', '{wkt}')" for name, (wkt, _) in SHAPES.items())
    sql(f"""CREATE EXTENSION postgis;
        CREATE TABLE shapes (id text, "the shape" geometry, seen timestamptz DEFAULT '1850-01-01Z', extra json DEFAULT '{{\n"a": "Tromsø"}}');
        INSERT INTO shapes VALUES {values}, ('none', NULL), ('utm', 'SRID=32618;POINT(500000 0)'), ('arc', 'CIRCULARSTRING(0 0,1 1,2 0)');
        CREATE TABLE log (id int, title text, time timestamptz, place geography, changed timestamptz);
        INSERT INTO log SELECT n, 'first', timestamptz '2020-01-01Z' + n * interval '7 h', 'POINT(-76 37)', now() - interval '1 day' FROM generate_series(1, 100) n;
        CREATE TABLE frail AS SELECT 'f' || n AS id, date '2020-01-01' AS date, -76.5 AS lon, 37.5 AS lat, 1 AS divisor
            FROM generate_series(1, 900) n""")
    follow("shapes", "SELECT * FROM shapes; ", "time = 'seen'")
    follow("log", "SELECT * FROM log -- all of it", "changed_column = 'changed'")
    follow("frail", "SELECT id, date, lon, lat, 1 / divisor AS depth FROM frail")
    follow("writer", "SELECT nextval('counter') AS id")
    sql("CREATE SEQUENCE counter; CREATE TABLE large (LIKE log); CREATE INDEX ON large (changed)")
    follow("large", "SELECT * FROM large", "changed_column = 'changed'\nid_prefix = 'large-'\ntime = 'time'")
    tidewater("cluster", "up", "--dir", f"{WORK}/cluster")


def check_shapes() -> None:
    until("shapes load", lambda: len(records("shapes")) == len(SHAPES) + 3)
    found = records("shapes")
    assert all(found[name]["geometry"] == want for name, (_, want) in SHAPES.items()), found
    assert found["none"]["geometry"] is None and found["arc"]["geometry"]["type"] == "LineString", found
    assert [round(x, 6) for x in found["utm"]["geometry"]["coordinates"]] == [-75, 0], found["utm"]
    properties = found["point"]["properties"]
    assert properties["datetime"] == "1850-01-01T00:00:00Z" and properties["extra"] == {"a": "Tromsø"}, properties


def check_changes() -> None:
    def title(number: int) -> str:
        return str(records("log").get(str(number), {}).get("properties", {}).get("title"))
    until("the log loads", lambda: len(records("log")) == 100)
    sql("UPDATE log SET title = 'future', changed = '2200-01-01Z' WHERE id = 1")
    settle("log")
    sql("UPDATE log SET title = 'unstamped' WHERE id = 2; UPDATE log SET title = 'late', changed = now() - interval '30 s' WHERE id = 3")
    until("a late commit shows, though another row is dated in the future", lambda: title(3) == "late")
    assert title(2) == "first" and len(records("log")) == 100, "only what has changed is read, and that deletes nothing"
    sql("DELETE FROM log WHERE id = 4; INSERT INTO log VALUES (101, 'new', now(), NULL, now())")
    until("a delete beside an insert shows", lambda: title(101) == "new" and "4" not in records("log"))
    assert title(2) == "unstamped" and len(records("log")) == 100


def check_failures() -> None:
    until("the frail table loads", lambda: len(records("frail")) == 900)
    assert records("frail")["f1"]["geometry"]["coordinates"] == [-76.5, 37.5]
    for fault, problem in [("UPDATE frail SET divisor = 0 WHERE id = 'f800'", "division by zero"),
                           ("ALTER TABLE frail RENAME TO away", "does not exist"),
                           ("CREATE TABLE frail (LIKE away)", "no rows")]:
        sql(fault)
        until(problem, lambda: problem in tidewater("status", "--url", OWNER["url"], "--token", OWNER["token"]))
        assert state("frail")["failing"] and len(records("frail")) == 900
    sql("INSERT INTO frail SELECT * FROM away LIMIT 300")
    until("it follows again", lambda: len(records("frail")) == 300 and not state("frail")["failing"])
    until("another member finds them", lambda: len(records("frail", OTHER)) == 300)
    assert "read-only" in state("writer")["problem"]
    assert not state("large")["failing"], "a source may begin empty"


def time_large() -> None:
    def count(words: str) -> int:
        return int(get(OWNER, f"/search?q={words}&count=true&deadline_ms=5000&min_coverage=0")["numberMatched"])
    sql(f"""INSERT INTO large SELECT n, 'sounding ' || md5(n::text), timestamptz '2020-01-01Z' + n * interval '1 min',
        ST_Point(-76 + random(), 37 + random()), now() - interval '59 s' FROM generate_series(1, {ROWS}) n""")
    until(f"{ROWS} rows load", lambda: count("sounding") == ROWS, 150)
    settle("large", seconds=150)
    settle("large", reads=10)
    sql("UPDATE large SET title = 'edited', changed = now() WHERE id <= 2")
    until("two edits show", lambda: count("edited") == 2)
    sql("DELETE FROM large WHERE id = 1")
    until("a delete shows", lambda: count("edited") == 1, 150)


set_up()
check_shapes()
check_changes()
check_failures()
if ROWS:
    time_large()
