"""Reads exports with DuckDB and GeoPandas, and imports a workbook of openpyxl's. It leaves the cluster empty."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from datetime import datetime, timedelta, timezone
from pathlib import Path

import duckdb
import geopandas
import openpyxl
import pyarrow.parquet
from shapely.geometry import shape

CLUSTER = Path(sys.argv.pop(1))
NODES = json.loads((CLUSTER / "cluster.json").read_text())["nodes"]
TIDEWATER = sys.argv.pop(1)
WORK = tempfile.TemporaryDirectory()
# DuckDB guesses how a CSV file quotes from its first 20,480 rows.
PLAIN = 30_000
QUOTED = 'a "big" wave,\nin 港'
RING = [[0, 0], [4, 0], [4, 3], [0, 0]]
SHAPES = [
    None,
    {"type": "Point", "coordinates": [-70.123456789012, 41.5, -12]},
    {"type": "LineString", "coordinates": RING[:3]},
    {"type": "MultiPolygon", "coordinates": [[RING]]},
    {"type": "GeometryCollection", "geometries": [{"type": "Polygon", "coordinates": [RING]}, {"type": "MultiPoint", "coordinates": RING[:2]}]},
]


def moment(i):
    return datetime(1500, 1, 1, tzinfo=timezone.utc) + timedelta(days=5 * i, milliseconds=i)


def feature(i):
    """Only the oldest records, which come last, have quotes, decimals and shapes."""
    properties = {"datetime": moment(i).isoformat(), "title": f"wave {i}", "serial": 2**60 + i, "depth": i, "felt": i % 2 == 0}
    geometry = {"type": "Point", "coordinates": [i / 1000, 50]}
    if i < len(SHAPES):
        properties |= {"title": QUOTED, "depth": i + 0.5, "keywords": ["a", "b, c"], "nested": {"a": [i]}, "mixed": i or "none", "ID": "other"}
        geometry = SHAPES[i]
    return {"type": "Feature", "id": f"e{i}", "geometry": geometry, "properties": properties}


FEATURES = [feature(i) for i in reversed(range(PLAIN))]


def run(*args, code=0):
    done = subprocess.run([TIDEWATER, *args, "--url", NODES[0]["url"]], capture_output=True, text=True)
    assert done.returncode == code, done.stderr
    return done.stdout


def export(name, *args, code=0):
    run("export", "--archive", NODES[0]["archive"], "-o", f"{WORK.name}/{name}", *args, code=code)
    return f"{WORK.name}/{name}"


def coverage(path):
    return json.loads(duckdb.sql(f"select decode(value) from parquet_kv_metadata('{path}') where key = 'tidewater:coverage'").fetchone()[0])


def setUpModule():
    path = Path(WORK.name, "in.ndjson")
    path.write_text("\n".join(map(json.dumps, FEATURES)))
    run("import", "--token", NODES[0]["token"], str(path))


def tearDownModule():
    run("delete", "--token", NODES[0]["token"], "--file", f"{WORK.name}/in.ndjson")
    WORK.cleanup()


class Exports(unittest.TestCase):
    def test_duckdb_reads_csv_whose_first_quote_is_late(self):
        rows = duckdb.sql(f"select id, title from '{export('out.csv')}'").fetchall()
        self.assertTrue(rows == [(f["id"], f["properties"]["title"]) for f in FEATURES])

    def test_duckdb_reads_parquet(self):
        path = export("out.parquet")
        rows = duckdb.sql(f"select id, epoch_us(datetime), title, serial, depth, felt, keywords from '{path}'").fetchall()
        for row, f in zip(rows, FEATURES, strict=True):
            p = f["properties"]
            micros = (datetime.fromisoformat(p["datetime"]) - datetime.fromtimestamp(0, timezone.utc)) // timedelta(microseconds=1)
            self.assertEqual(row, (f["id"], micros, p["title"], p["serial"], p["depth"], p["felt"], p.get("keywords")))
        row = duckdb.sql(f"""select st_astext(geometry), bbox.xmax, nested->>'$.a[0]', mixed, "properties.ID" from '{path}' where id = 'e2'""").fetchone()
        self.assertEqual(row, ("LINESTRING (0 0, 4 0, 4 3)", 4, "2", "2", "other"))
        self.assertEqual(coverage(path), {"status": "complete", "missing": []})

    def test_geopandas_reads_parquet(self):
        path = export("out.parquet")
        frame = geopandas.read_parquet(path)
        self.assertEqual(frame.crs, "OGC:CRS84")
        self.assertTrue([g and g.wkb for g in frame.geometry] == [f["geometry"] and shape(f["geometry"]).wkb for f in FEATURES])
        self.assertTrue(list(frame.datetime) == [moment(i) for i in reversed(range(PLAIN))])
        self.assertEqual((frame.title.iloc[-1], list(frame.keywords.iloc[-1]), frame.serial.iloc[-1]), (QUOTED, ["a", "b, c"], 2**60))
        self.assertEqual(list(geopandas.read_parquet(path, bbox=(-71, 41, -70, 42)).id), ["e1"])

    def test_an_export_of_nothing_is_read(self):
        path = export("none.parquet", "unheard")
        self.assertEqual((len(geopandas.read_parquet(path)), duckdb.sql(f"from '{path}'").fetchall()), (0, []))

    def test_a_partial_export_says_so(self):
        pid = int((CLUSTER / NODES[1]["dir"] / "pid").read_text().split()[0])
        os.kill(pid, signal.SIGSTOP)
        self.addCleanup(os.kill, pid, signal.SIGCONT)
        path = export("part.parquet", "--archive", NODES[1]["archive"], "--min-coverage", "0", "--deadline", "3s", "--until", "1501", code=3)
        found = json.loads(pyarrow.parquet.read_metadata(path).metadata[b"tidewater:coverage"])
        self.assertEqual((found["status"], [m["archive"] for m in found["missing"]]), ("partial", [NODES[1]["archive"]]))

    def test_a_workbook_gives_the_records_of_its_csv(self):
        book, table = openpyxl.Workbook(), Path(WORK.name, "log.csv")
        for row in ["date", "lat", "lon", "notes"], [datetime(2023, 4, 2, 9, 30), 41.5, -70.25, "oil"], [datetime(1923, 4, 2).date()]:
            book.active.append(row)
        book.save(table.with_suffix(".xlsx"))
        table.write_text("date,lat,lon,notes\n2023-04-02 09:30:00,41.5,-70.25,oil\n1923-04-02,,,\n")
        self.assertEqual(run("import", "--print", table.with_suffix(".xlsx")), run("import", "--print", table))


if __name__ == "__main__":
    unittest.main()
