"""Filters a running cluster with pystac-client and ogr2ogr, and leaves it empty."""

import json
import subprocess
import sys
import time
import unittest
import warnings
from datetime import date, timedelta
from pathlib import Path
from urllib.parse import urlencode

import jsonschema
import requests
from patient import PATIENT, write
from pystac_client import Client

NODES = json.loads((Path(sys.argv.pop(1)) / "cluster.json").read_text())["nodes"]
URL = NODES[0]["url"]
NUMBERS = range(200)


def properties(i):
    """The newest records have only whole magnitudes and lack a column, which misleads a guess from the first page."""
    day = date(2000, 1, 1) + timedelta(i)
    p = {"datetime": f"{day}T00:00:00Z", "kind": ["Wreck", "spill", "O'Neil"][i % 3], "serial": 2**31 + i, "felt": i % 2 == 0}
    p["surveyed"] = str(date(2020, 1, 1) - timedelta(i))
    p["updated"] = f"{p['surveyed']}T12:30:00Z"
    p.update({"shape": [i, 2], "bands": [i + 0.12345678901234568, 2**40], "flags": [True, False], "crew": ['a,"b"', "(2:c)"]})
    p["cells"] = [i, 2] if i % 2 else i
    if i % 10:
        p["mag"] = i % 7 + (0.6 if i < 50 else 0)
    if i < 20:
        p["wave height"] = i / 2
    return p


def newest(keep):
    return [f"f{i}" for i in reversed(NUMBERS) if keep(i, properties(i))]


def load(line):
    for n, node in enumerate(NODES):
        lines = "\n".join(json.dumps(line(i)) for i in NUMBERS[n :: len(NODES)])
        write("POST", f"{node['url']}/collections/{node['archive']}/bulk", node["token"], lines).raise_for_status()


def setUpModule():
    warnings.simplefilter("error")  # such as pystac-client's that the server lacks filters
    load(lambda i: {"type": "Feature", "id": f"f{i}", "geometry": {"type": "Point", "coordinates": [i / 10, 50]}, "properties": properties(i)})
    for _ in range(300):  # a write is found from every node within 30 s
        if requests.get(URL + "/search?count=true&filter=serial>0").json().get("numberMatched") == len(NUMBERS):
            return
        time.sleep(0.1)
    raise TimeoutError("the manifests did not spread")


def tearDownModule():
    for n, node in enumerate(NODES):
        for i in NUMBERS[n :: len(NODES)]:
            reply = write("DELETE", f"{node['url']}/collections/{node['archive']}/items/f{i}", node["token"])
            assert reply.status_code in (204, 404), reply.text  # a try that got a 503 may have deleted it


def ogr(*options, address="?", paging=("-oo", "PAGE_SIZE=13", "-oo", "INITIAL_REQUEST_PAGE_SIZE=13")):
    command = ["ogr2ogr", "--debug", "OAPIF", "-f", "GeoJSON", "/vsistdout/", *paging]
    done = subprocess.run([*command, "OAPIF:" + URL + address + urlencode(PATIENT), "all", *options], capture_output=True, text=True, check=True)
    return [f["properties"] for f in json.loads(done.stdout)["features"]], done.stderr


class TestFilters(unittest.TestCase):
    def test_pystac_client(self):
        client = Client.open(URL, parameters=PATIENT)
        mag = {"op": ">", "args": [{"property": "mag"}, 4]}
        for method, condition, keep in [
            ("POST", mag, lambda i, p: p.get("mag", 0) > 4),
            ("POST", {"op": "not", "args": [mag]}, lambda i, p: p.get("mag", 9) <= 4),
            ("POST", {"op": "s_intersects", "args": [{"property": "geometry"}, {"bbox": [1, 49, 2, 51]}]}, lambda i, p: 10 <= i <= 20),
            ("GET", "CASEI(kind) LIKE CASEI('w%') AND mag IS NULL", lambda i, p: i % 30 == 0),
            ("GET", f"collection = '{NODES[1]['archive']}' OR \"wave height\" BETWEEN 1 AND 2", lambda i, p: i % len(NODES) == 1 or 2 <= i <= 4),
        ]:
            with self.subTest(condition):
                self.assertEqual([item.id for item in client.search(method=method, filter=condition, limit=13).items()], newest(keep))

    def test_queryables(self):
        client = Client.open(URL, parameters=PATIENT)
        for schema in client.get_queryables(), client.get_collection(NODES[2]["archive"]).get_queryables():
            jsonschema.Draft201909Validator.check_schema(schema)
            types = {name: (p.get("type"), p.get("format")) for name, p in schema["properties"].items()}
            self.assertEqual(
                [types[name] for name in ["mag", "serial", "felt", "surveyed", "kind"]],
                [("number", None), ("integer", None), ("boolean", None), ("string", "date"), ("string", None)],
            )
        schema = requests.get(URL + "/collections/all/schema").json()
        for item in client.search(limit=100).items_as_dicts():
            jsonschema.validate(item, schema)

    def test_ogr2ogr_keeps_every_column_and_value(self):
        rows, _ = ogr()
        for row, i in zip(rows, reversed(NUMBERS), strict=True):
            if isinstance(row.get("cells"), str):  # a column of both lists and single numbers is one of text
                row["cells"] = json.loads(row["cells"])
            self.assertEqual({name: row.get(name) for name in properties(i)}, properties(i))

    def test_ogr2ogr_where(self):
        for where, keep in [
            ("mag > 4.5 AND kind <> 'spill'", lambda i, p: p.get("mag", 0) > 4.5 and i % 3 != 1),
            ("NOT (mag BETWEEN 1 AND 5)", lambda i, p: not 1 <= p.get("mag", 1) <= 5),
            ("kind ILIKE 'o''%'", lambda i, p: i % 3 == 2),
            ("surveyed >= '2019-12-25'", lambda i, p: i <= 7),
            ("surveyed = '2019-12-25'", lambda i, p: i == 7),
            ("updated < '2019-07-01T12:30:00'", lambda i, p: p["updated"] < "2019-07-01"),
            ("datetime > '2000-07-01'", lambda i, p: p["datetime"] > "2000-07-02"),
            ('"wave height" IS NULL', lambda i, p: i >= 20),
            ("NOT (mag IS NULL AND serial > 2147483700)", lambda i, p: not (i % 10 == 0 and i > 52)),
            ("stac_version IS NOT NULL", lambda i, p: True),
            ("1=1 AND mag IS NULL", lambda i, p: i % 10 == 0),
            ("1=0", lambda i, p: False),
            ('"wave height" > 8', lambda i, p: 16 < i < 20),
            ("felt = 1 AND kind IN ('Wreck')", lambda i, p: i % 6 == 0),
            ("id = 'f3'", lambda i, p: i == 3),
            ("id = 'f3' OR id = 'f199'", lambda i, p: i in (3, 199)),
            ("NOT (id = 'f3')", lambda i, p: i != 3),
            ("NOT (serial > 2147483700 AND kind IN ('spill'))", lambda i, p: not (i > 52 and i % 3 == 1)),
        ]:
            with self.subTest(where):
                rows, _ = ogr("-where", where)
                self.assertEqual([row["id"] for row in rows], newest(keep))

    def test_ogr2ogr_under_another_name(self):
        where = ["-where", "id = 'f3' OR id = 'f199'"]
        rows, _ = ogr("--config", "GDAL_HTTP_USERAGENT", "Mapper/1.0", *where, paging=())
        self.assertEqual([row["id"] for row in rows], ["f199", "f3"])
        with self.assertRaises(subprocess.CalledProcessError) as refusal:  # given the size of a page, it reads one before /api
            ogr("--config", "GDAL_HTTP_USERAGENT", "Plotter/1.0", *where)
        self.assertIn("write id IN", refusal.exception.stderr)

    def test_ogr2ogr_with_a_filter_in_its_address(self):
        rows, _ = ogr(address="/collections/all?filter=mag%3E4.5&")
        self.assertEqual([row["id"] for row in rows], newest(lambda i, p: p.get("mag", 0) > 4.5))


if __name__ == "__main__":
    unittest.main(verbosity=2)
