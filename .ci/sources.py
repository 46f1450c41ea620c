"""Checks that an archive follows PostgreSQL. Run it through .ci/sources."""

import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

WORK, ROWS = sys.argv[1], int(sys.argv[2])
with open(f"{WORK}/cluster/cluster.json") as file:
    NODES = json.load(file)["nodes"]
OWNER, OTHER = NODES[0], NODES[1]
PSQL = ["psql", "-h", WORK, "-U", "postgres", "-qAt", "-v", "ON_ERROR_STOP=1"]


def sql(text: str) -> str:
    return subprocess.run([*PSQL, "-c", text], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@contextmanager
def transaction(text: str) -> Iterator[None]:
    """Runs some statements, and commits them at the end of the block."""
    with subprocess.Popen(PSQL, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as session:
        assert session.stdin and session.stdout
        print(f"BEGIN; {text}; SELECT 'begun';", file=session.stdin, flush=True)
        assert session.stdout.readline() == "begun\n"
        yield
        print("COMMIT;", file=session.stdin)
    assert session.returncode == 0


def tidewater(*args: str) -> str:
    return subprocess.run([f"{WORK}/tidewater", *args], check=True, stdout=subprocess.PIPE, text=True).stdout


def get(node: dict[str, str], path: str) -> Any:
    """Asks again, for 20 seconds, while the node answers 503, as it does when its cores have stood still."""
    request = urllib.request.Request(node["url"] + path, headers={"Authorization": "Bearer " + node["token"]})
    end = time.monotonic() + 20
    while True:
        try:
            with urllib.request.urlopen(request) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as refusal:
            if refusal.code != 503 or time.monotonic() > end:
                raise
            print(f"refused, and asking again: {refusal.read().decode()}", flush=True)
        time.sleep(0.5)


def records(source: str, node: dict[str, str] = OWNER) -> dict[str, Any]:
    """Any node but the owner may lack the newest, even after it has shown them."""
    page = get(node, f"/search?limit=1000&min_coverage=0&filter=%22tidewater:source%22='{source}'")
    return {feature["id"]: feature for feature in page["features"]}


def stored(source: str) -> dict[str, Any]:
    """All of a source's records at one moment."""
    request = urllib.request.Request(f"{OWNER['url']}/collections/{OWNER['archive']}/list", json.dumps({"source": source, "whole": True}).encode(),
                                     {"Authorization": "Bearer " + OWNER["token"]})
    with urllib.request.urlopen(request) as reply:
        return {held["id"].removeprefix(source): held["record"] for held in json.load(reply)["records"]}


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
        settings.write(f"\n[[source]]\nname = '{name}'\nevery = '1s'\npostgres = 'host={WORK} user=postgres keepalives=1 client_encoding=auto'\nquery = '''{query}'''\n{more}\n")


SHAPES = {
    "point": ("SRID=4326;POINT(-76.123456789012 37.5)", {"type": "Point", "coordinates": [-76.123456789012, 37.5]}),
    "no system": ("LINESTRING(1 2,3 4)", {"type": "LineString", "coordinates": [[1, 2], [3, 4]]}),
    "measured": ("SRID=4326;POINT ZM(1 2 3 4)", {"type": "Point", "coordinates": [1, 2, 3]}),
    "empty": ("SRID=4326;POLYGON EMPTY", None),
}

# Shapes whose edges are not straight in degrees, each with a place that it covers and one that it does not.
SEAMLESS = {
    "fiji": ("'POLYGON((179 -17,-179 -17,-179 -16,179 -16,179 -17))'::geography", "-179.5 -16.5", "0 -16.5"),
    "split": ("'MULTIPOLYGON(((179 1,180 1,180 2,179 1)),((-179 1,-180 1,-180 2,-179 1)))'::geography", "-179.9 1.2", "0 1.2"),
    "ocean": ("'POLYGON((-60 45,-10 45,-35 30,-60 45))'::geography", "-35 47", "-35 48"),
    "mixed": ("'GEOMETRYCOLLECTION(POINT(1 2),POLYGON((0 80,120 80,-120 80,0 80)))'::geography", "179 88", "60 82"),
    "pole": ("ST_MakeEnvelope(-500000, -500000, 500000, 500000, 3031)", "63 -88", "0 -85"),
    "sector": ("ST_MakeEnvelope(0, -500000, 500000, 0, 3031)", "135 -89.9", "-45 -89.9"),
    "mercator": ("ST_Transform(ST_MakeEnvelope(-180, -80, 180, 80, 4326), 3857)", "0 0", "0 81"),
    "nad83": ("ST_MakeEnvelope(-170, 10, 170, 20, 4269)", "0 15", "179 15"),
}

# Values of type json, of which jsonb takes only the first two.
RAW = [r'{"b": "\ud83d\ude00", "a": "\\u0000"}', '{"b": "e12345", "a": 1}', r'"\u0000"', r'"\ud83d"', r'"\ud83d\\\ude00"', "[1e999999]"]

# For each kind of changed column, its type and what a write sets it to.
STAMPS = {
    "zoned": ("timestamptz", "now()"),
    "utc": ("timestamp", "now() AT TIME ZONE 'UTC'"),
    "hour-long": ("timestamptz", "now() - interval '1 hour'"),
    "day": ("date", "current_date"),
    "serial": ("bigint", "nextval('versions')"),
}
RELOADS = {
    "partition": "SELECT * FROM casts",
    "foreign": "SELECT * FROM far_casts",
    "function": "SELECT * FROM all_casts()",
    "unlisted": "SELECT n AS id, date '2020-01-01' AS date FROM generate_series(1, 120) n WHERE n NOT IN (SELECT id FROM casts)",
}


def set_up_edits() -> None:
    sql("CREATE SEQUENCE versions")
    for name, (kind, now) in STAMPS.items():
        sql(f'''CREATE TABLE "{name}" AS SELECT n AS id, 'first' AS title, date '2020-01-01' AS date, ({now})::{kind} AS changed FROM generate_series(1, 1500) n''')
        follow(name, f'SELECT * FROM "{name}"', f"changed_column = 'changed'\nid_prefix = '{name}'")
    sql("""CREATE TABLE odd AS SELECT n AS id, 'cast' AS title, 'granted' AS permit, -76.3 AS lon, 37 AS lat, NULL AS notes, now() AS changed,
            CASE n WHEN 1 THEN NULL WHEN 2 THEN 1296000000 ELSE -300000000000 + n::bigint * 700000001 END AS timestamp FROM generate_series(1, 1500) n;
        CREATE TABLE casts (id int, date date) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF casts FOR VALUES FROM (1) TO (91);
        CREATE TABLE late PARTITION OF casts DEFAULT;
        INSERT INTO casts SELECT generate_series(1, 100), '2020-01-01';
        CREATE FUNCTION all_casts() RETURNS TABLE (id int, date date) STABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE casts; END'""")
    sql(f"""CREATE EXTENSION postgres_fdw;
        CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{WORK}', dbname 'postgres');
        CREATE USER MAPPING FOR postgres SERVER far;
        CREATE FOREIGN TABLE far_casts (id int, date date) SERVER far OPTIONS (table_name 'casts');
        CREATE TABLE spare AS SELECT generate_series(101, 105) AS id, date '2020-01-01' AS date;
        CREATE FOREIGN TABLE far_spare (id int, date date) SERVER far OPTIONS (table_name 'spare');
        CREATE TABLE samples AS TABLE zoned;
        CREATE TABLE results AS SELECT id, 'pending' AS result, changed FROM samples""")
    follow("joined", "SELECT id, date, title || ' ' || result AS title, GREATEST(s.changed, r.changed) AS changed FROM samples s JOIN results r USING (id)",
           "changed_column = 'changed'\nid_prefix = 'joined'")
    sql("CREATE TABLE nests AS SELECT 'n-' || n AS id, date '2020-01-01' AS date, now() AS changed FROM generate_series(1, 1500) n")
    follow("nests", "SELECT * FROM nests", "changed_column = 'changed'\nid_prefix = 'nests'")
    follow("odd", "SELECT * FROM odd", "changed_column = 'changed'\nid_prefix = 'odd'")
    follow("whole", "SELECT * FROM odd", "id = 'id'\nid_prefix = 'whole'\nend = 'none'")
    follow("spare", "SELECT * FROM early UNION ALL SELECT * FROM far_spare", "id_prefix = 'spare'")
    for name, query in RELOADS.items():
        follow(name, query, f"id_prefix = '{name}'")


def set_up() -> None:
    values = ", ".join(f"('{name}', '{wkt}')" for name, (wkt, _) in SHAPES.items())
    sql(f"""CREATE EXTENSION postgis;
        CREATE TABLE shapes (id text, "the shape" geometry, seen timestamptz DEFAULT '1850-01-01Z', extra json DEFAULT '{{\n"a": "Tromsø"}}');
        INSERT INTO shapes VALUES {values}, ('none', NULL), ('utm', 'SRID=32618;POINT(500000 0)'), ('arc', 'CIRCULARSTRING(0 0,1 1,2 0)');
        CREATE TABLE log (id int, title text, time timestamptz, place geography, changed timestamptz);
        INSERT INTO log SELECT n, 'first', timestamptz '2020-01-01Z' + n * interval '7 h', 'POINT(-76 37)', now() - interval '1 day' FROM generate_series(1, 2000) n;
        CREATE TABLE frail AS SELECT 'f' || n AS id, date '2020-01-01' AS date, -76.5 AS lon, 37.5 AS lat, 1 AS divisor
            FROM generate_series(1, 900) n""")
    for kind in ("geometry", "geography"):
        rows = ", ".join(f"('{name}', {shape})" for name, (shape, _, _) in SEAMLESS.items() if shape.endswith("geography") == (kind == "geography"))
        sql(f"CREATE TABLE {kind}_seams AS SELECT id, g, date '2020-01-01' AS date, timestamptz 'infinity' AS end_date FROM (VALUES {rows}) v (id, g)")
        follow(f"{kind}-seams", f"SELECT * FROM {kind}_seams")
    follow("shapes", "SELECT * FROM shapes; ", "time = 'seen'")
    follow("log", "SELECT * FROM log -- all of it", "changed_column = 'changed'")
    follow("frail", "SELECT id, date, lon, lat, 1 / divisor AS depth FROM frail")
    follow("writer", "SELECT nextval('counter') AS id")
    sql("CREATE SEQUENCE counter; CREATE TABLE large (LIKE log); CREATE INDEX ON large (changed)")
    follow("large", "SELECT * FROM large", "changed_column = 'changed'\nid_prefix = 'large-'\ntime = 'time'\nvisibility = 'public'")
    sql("CREATE TABLE raw (id int, date date DEFAULT '2020-01-01', one json, many json[]); INSERT INTO raw (id, one) VALUES "
        + ", ".join(f"({n}, '{text}')" for n, text in enumerate(RAW)) + r"; UPDATE raw SET many = ARRAY[E'{\r\n\"a\": 4}'::json]")
    follow("raw", "SELECT * FROM raw; -- it's all", "id_prefix = 'raw'")
    set_up_edits()
    sql("ALTER ROLE postgres SET log_statement = 'all'")
    tidewater("cluster", "up", "--dir", f"{WORK}/cluster")


def check_shapes() -> None:
    until("seamless shapes load", lambda: len(records("geometry-seams") | records("geography-seams")) == len(SEAMLESS))
    for name, record in (records("geometry-seams") | records("geography-seams")).items():
        polygons = [p for g in record["geometry"].get("geometries", [record["geometry"]]) for p in {"Polygon": [g["coordinates"]], "MultiPolygon": g["coordinates"]}.get(g["type"], [])]
        for place, want in zip(SEAMLESS[name][1:], (1, 0)):
            x, y = map(float, place.split())
            edges = [edge for polygon in polygons for ring in polygon for edge in zip(ring, ring[1:])]
            assert sum((a[1] > y) != (b[1] > y) and x < a[0] + (y - a[1]) / (b[1] - a[1]) * (b[0] - a[0]) for a, b in edges) % 2 == want, (name, place)
        assert record["properties"]["end_datetime"].startswith("9999-"), record["properties"]
    until("shapes load", lambda: len(records("shapes")) == len(SHAPES) + 3)
    found = records("shapes")
    assert all(found[name]["geometry"] == want for name, (_, want) in SHAPES.items()), found
    assert found["none"]["geometry"] is None and found["arc"]["geometry"]["type"] == "LineString", found
    assert [round(x, 6) for x in found["utm"]["geometry"]["coordinates"]] == [-75, 0], found["utm"]
    properties = found["point"]["properties"]
    assert properties["datetime"] == "1850-01-01T00:00:00Z" and properties["extra"] == {"a": "Tromsø"}, properties


def check_raw() -> None:
    until("rows load beside JSON that jsonb refuses", lambda: {"0", "1"} <= stored("raw").keys())
    for n in "01":
        properties = stored("raw")[n]["properties"]
        assert list(properties["one"]) == ["a", "b"] and properties["many"] == [{"a": 4}], properties


def title(source: str, number: int) -> str:
    return str(stored(source).get(str(number), {}).get("properties", {}).get("title"))


def full_reads_of_log() -> int:
    """A read of the changed rows has a condition between the query and its UNION."""
    with open(f"{WORK}/db/log") as log:
        return " ".join(log.read().split()).count("( SELECT * FROM log ) q UNION ALL")


def check_changes() -> None:
    until("the log loads", lambda: len(stored("log")) == 2000)
    sql("UPDATE log SET title = 'future', changed = '2200-01-01Z' WHERE id = 1")
    settle("log")
    full_reads = full_reads_of_log()
    sql("UPDATE log SET title = 'unstamped' WHERE id = 2; UPDATE log SET title = 'late', changed = now() - interval '30 s' WHERE id = 3")
    until("a late commit shows, though another row is dated in the future", lambda: title("log", 3) == "late")
    assert title("log", 2) == "unstamped"
    assert full_reads_of_log() == full_reads > 0 and len(stored("log")) == 2000, "only what has changed is read, and that deletes nothing"
    sql("DELETE FROM log WHERE id = 4; INSERT INTO log VALUES (2001, 'new', now(), NULL, now())")
    until("a delete beside an insert shows", lambda: title("log", 2001) == "new" and "4" not in stored("log"))
    assert full_reads_of_log() > full_reads and len(stored("log")) == 2000


def check_join() -> None:
    until("the join loads", lambda: len(stored("joined")) == 1500)
    with transaction("UPDATE results SET result = 'toxic', changed = now() WHERE id = 1"):
        sql("UPDATE samples SET title = 'edited', changed = now() WHERE id = 1")
        until("an edit of one table shows", lambda: title("joined", 1) == "edited pending")
    until("and a late commit to the other", lambda: title("joined", 1) == "edited toxic")


def check_stamps() -> None:
    def edit(number: int) -> str:
        return ";".join(f'''UPDATE "{name}" SET title = 'edited', changed = {now} WHERE id = {number}''' for name, (_, now) in STAMPS.items())
    settle("serial")
    with transaction(edit(1)):
        sql(edit(2))
        until("each kind of changed column shows an edit", lambda: all(title(name, 2) == "edited" for name in STAMPS))
        settle("serial")
    until("and one that commits after it", lambda: all(title(name, 1) == "edited" for name in STAMPS))


def odd_is_as_a_full_read() -> bool:
    odd, whole = ({id: (r["geometry"], r["properties"] | {"tidewater:source": ""}) for id, r in stored(name).items()} for name in ("odd", "whole"))
    return odd == whole


def check_readings() -> None:
    for change in ["UPDATE odd SET permit = 'N/A', changed = now() WHERE id = 2",
                   "UPDATE odd SET lon = 276.3, changed = now() WHERE id = 3",
                   "UPDATE odd SET notes = 'the first note', changed = now() WHERE id = 4",
                   "DELETE FROM odd WHERE id = 5; INSERT INTO odd (id, changed) VALUES (0, now())"]:
        sql(change)
        settle("whole", reads=2)
        until("changed rows are stored as by a full read", odd_is_as_a_full_read)
    assert "5" not in stored("odd") and stored("odd")["2"]["properties"]["permit"] == "N/A"


def check_guards() -> None:
    settle("nests", reads=2)
    sql("UPDATE nests SET date = NULL, changed = now() WHERE id = 'n-9'")
    until("a bad row is counted", lambda: state("nests")["bad_rows"] == 1)
    sql("UPDATE nests SET date = '2020-01-02', changed = now() WHERE id = 'n-9'")
    until("a mended row is not", lambda: state("nests")["bad_rows"] == 0)
    urllib.request.urlopen(urllib.request.Request(f"{OWNER['url']}/collections/{OWNER['archive']}/items/nestsn-7", b'{"properties": {"tidewater:visibility": "own"}}',
                                                  {"Authorization": "Bearer " + OWNER["token"], "Content-Type": "application/json"}, method="PATCH")).close()
    sql("UPDATE nests SET id = 'N-007', changed = now() WHERE id = 'n-7'")
    until("a hidden row under a new id is loaded", lambda: "N-007" in stored("nests"))
    assert stored("nests")["N-007"]["properties"]["tidewater:visibility"] == "own"


def changes_logged(source: str) -> int:
    with open(f"{WORK}/cluster/{OWNER['dir']}/log") as log:
        return sum(f"source={source} added=" in line and "added=0 replaced=0 deleted=0" not in line for line in log)


def check_reloads() -> None:
    until("the partitions load", lambda: all(changes_logged(name) == 1 for name in RELOADS))
    with transaction("TRUNCATE late; INSERT INTO late SELECT generate_series(91, 100), '2020-01-01'"):
        until("each read waits for the reload", lambda: sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == str(len(RELOADS)))
    for name in RELOADS:
        settle(name, reads=2)
        assert changes_logged(name) == 1, f"a reload of the same rows changed the records of {name}"


def check_empty_foreign_table() -> None:
    until("the spare rows load", lambda: len(records("spare")) == 95)
    sql("DELETE FROM spare")
    until("an empty foreign table is named", lambda: "far_spare is empty" in state("spare").get("problem", ""))
    assert len(records("spare")) == 95
    sql("INSERT INTO spare VALUES (101, '2020-01-01')")
    until("one with a row confirms deletes", lambda: len(records("spare")) == 91)


def check_at_random(seed: int = 1, steps: int = 40) -> None:
    """Changes a table while it is followed, with its sessions ended and the node killed. Only rows that it deletes may ever lack a record."""
    draw, kept = random.Random(seed), set(stored("odd"))
    for step in range(steps):
        row = draw.randrange(10, 1500)
        change = draw.choice([
            f"UPDATE odd SET title = 'edit {step}', changed = now() - interval '{row} min' WHERE id = {row}",
            f"INSERT INTO odd SELECT {2000 + step}, title, permit, lon, lat, notes, changed, timestamp FROM odd WHERE id = {row}",
            f"DELETE FROM odd WHERE id = {row}",
            "CREATE TEMP TABLE staged AS TABLE odd; TRUNCATE odd; INSERT INTO odd TABLE staged",
        ])
        if change.startswith("DELETE"):
            kept.discard(str(row))
        with transaction(change):
            time.sleep(draw.random() / 2)
        if step % 10 == 5:
            sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
        if step == steps // 2:
            with open(f"{WORK}/cluster/{OWNER['dir']}/pid") as pid:
                os.kill(int(pid.read().split()[0]), signal.SIGKILL)
            tidewater("cluster", "down", "--dir", f"{WORK}/cluster")
            tidewater("cluster", "up", "--dir", f"{WORK}/cluster")
        assert kept <= set(stored("odd")) and kept <= set(stored("whole")), f"seed {seed}, step {step}: a row has lost its record"
    rows = json.loads(sql("SELECT json_object_agg(id, title) FROM odd WHERE timestamp IS NOT NULL"))
    until("both copies equal the table", lambda: {id: r["properties"]["title"] for id, r in stored("odd").items()} == rows and odd_is_as_a_full_read(), 60)


def check_failures() -> None:
    until("the frail table loads", lambda: len(records("frail")) == 900)
    assert records("frail")["f1"]["geometry"]["coordinates"] == [-76.5, 37.5]
    for fault, problem in [("UPDATE frail SET divisor = 0 WHERE id = 'f800'", "division by zero"),
                           ("ALTER TABLE frail RENAME TO away", "does not exist"),
                           ("CREATE TABLE frail (LIKE away)", "no rows")]:
        sql(fault)
        until(problem, lambda: problem in tidewater("status", "--url", OWNER["url"], "--token", OWNER["token"]))
        assert state("frail")["failing"] and len(records("frail")) == 900
    sql("UPDATE away SET divisor = 1; INSERT INTO frail SELECT * FROM away ORDER BY id LIMIT 300")
    until("a large delete waits for the operator", lambda: "delete_many" in state("frail")["problem"])
    assert len(records("frail")) == 900
    sql("INSERT INTO frail SELECT * FROM away ORDER BY id OFFSET 400")
    until("it follows again", lambda: len(records("frail")) == 800 and not state("frail")["failing"])
    until("another member finds them", lambda: len(records("frail", OTHER)) == 800)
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
check_raw()
check_changes()
check_stamps()
check_join()
check_readings()
check_guards()
check_reloads()
check_empty_foreign_table()
check_failures()
check_at_random()
if ROWS:
    time_large()
