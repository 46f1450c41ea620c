"""Pages through a running cluster with standard clients, then stops one node and
shows that none of them takes a partial answer for a whole one."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import parse_qs, urlencode, urlsplit

import requests
from owslib.ogcapi.features import Features
from patient import PATIENT, write
from pystac.validation import validate_dict
from pystac_client import Client
from pystac_client.exceptions import APIError

CLUSTER = Path(sys.argv.pop(1))
TIDEWATER = sys.argv.pop(1)
PROXY_PORT = int(sys.argv.pop(1))
NODES = json.loads((CLUSTER / "cluster.json").read_text())["nodes"]
URL = NODES[0]["url"]
GEOMETRIES = [
    lambda x: {"type": "Point", "coordinates": [x, 37]},
    lambda x: {"type": "Point", "coordinates": [x, 37, -4]},
    lambda x: {"type": "LineString", "coordinates": [[x, 37], [x, 38]]},
    lambda x: {"type": "Polygon", "coordinates": [[[x, 37], [x + 0.1, 37], [x, 38], [x, 37]]]},
    lambda x: None,
]


# Properties named like the options of a search, which GDAL must not send as those options.
API = json.loads((Path(__file__).parent.parent / "internal/node/api/openapi.json").read_text())
OPTIONS = sorted({p["name"] for p in API["components"]["parameters"].values() if p["in"] == "query"} - {"datetime", "keywords", "instruments"})


def feature(i):
    day = f"{1800 + i}-06-01T00:00:00Z"
    properties = {"start_datetime": day, "end_datetime": day} if i % 7 == 0 else {"datetime": day}
    properties["title"] = "bluff erosion" if i % 3 == 0 else "oil sheen"
    properties["notes"] = "x" * 4000  # enough that ogr2ogr fills a pipe and waits between pages
    properties.update({name: i % 4 for name in OPTIONS})
    record = {"type": "Feature", "id": f"r{i}", "geometry": GEOMETRIES[i % 5](i // 2 - 100), "properties": properties}
    if i % 11 == 0:
        record["assets"] = {"photo": {"href": "https://example.org/photo.jpg"}}
    return record


NUMBERS = range(220)


def newest(keep=lambda i: True):
    return [f"r{i}" for i in reversed(NUMBERS) if keep(i)]


def setUpModule():
    for n, node in enumerate(NODES):
        lines = "\n".join(json.dumps(feature(i)) for i in NUMBERS[n :: len(NODES)])
        write("POST", f"{node['url']}/collections/{node['archive']}/bulk", node["token"], lines).raise_for_status()
    written = datetime.now(UTC)
    for _ in range(300):  # a write is found from every node within 30 s
        coverage = requests.get(URL + "/search?datetime=0002-02-02T02:02:02Z", PATIENT).json()["coverage"]
        if coverage["eligible"] == 0 and datetime.fromisoformat(coverage["as_of"]) > written:
            return
        time.sleep(0.1)
    raise TimeoutError("the manifests did not spread")


def pystac(parameters=None):
    return Client.open(URL, parameters=PATIENT | (parameters or {}))


def pystac_ids(parameters=None, **search):
    return [item.id for item in pystac(parameters).search(limit=13, **search).items()]


def owslib_ids(**search):
    api, ids = Features(URL), []
    while True:
        page = api.collection_items("all", limit=13, **PATIENT, **search)
        ids += [f["id"] for f in page["features"]]
        following = [link["href"] for link in page["links"] if link["rel"] == "next"]
        if not following:
            return ids
        search["token"] = parse_qs(urlsplit(following[0]).query)["token"][0]


OGR2OGR = ["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", "-oo", "PAGE_SIZE=13", f"OAPIF:{URL}?{urlencode(PATIENT)}", "all"]


def ogr_ids(*options):
    done = subprocess.run([*OGR2OGR, *options], capture_output=True, text=True, check=True)
    return [f["properties"]["id"] for f in json.loads(done.stdout)["features"]]


class Test1AllNodesUp(unittest.TestCase):
    def test_pystac_client(self):
        for method in "GET", "POST":
            self.assertEqual(pystac_ids(method=method), newest())
            self.assertEqual(pystac_ids({"q": "erosion", "min_coverage": 0.5}, method=method), newest(lambda i: i % 3 == 0))
            self.assertEqual(pystac_ids(method=method, sortby="+properties.datetime"), newest()[::-1])
            self.assertCountEqual(pystac_ids({"q": "erosion"}, method=method, sortby="-relevance"), newest(lambda i: i % 3 == 0))
            self.assertEqual(
                pystac_ids(method=method, bbox=[-100, 30, -50.5, 40], datetime="1850/.."),
                newest(lambda i: 50 <= i < 100 and i % 5 != 4),
            )
        client = pystac()
        self.assertEqual(client.get_collection(NODES[1]["archive"]).get_item("r1").id, "r1")
        self.assertEqual(next(client.search(fields=["id"]).items_as_dicts()), {"id": newest()[0]})

    def test_documents_are_valid_stac(self):
        # pystac carries the schemas of STAC 1.1, so this needs no network.
        client = pystac()
        collections = requests.get(URL + "/collections").json()["collections"]
        self.assertEqual([c.id for c in client.get_collections()], ["all"] + [n["archive"] for n in NODES])
        for document in [requests.get(URL).json(), *collections, *client.search(limit=100).items_as_dicts()]:
            self.assertTrue(validate_dict(document))

    def test_owslib(self):
        self.assertIn("all", Features(URL).feature_collections())
        self.assertIn("/search", Features(URL).api()["paths"])
        self.assertEqual(owslib_ids(), newest())
        self.assertEqual(owslib_ids(q="erosion", bbox=[-100, 30, -50.5, 40]), newest(lambda i: i < 100 and i % 3 == 0 and i % 5 != 4))

    def test_ogr2ogr(self):
        self.assertEqual(ogr_ids(), newest())
        self.assertEqual(ogr_ids("-spat", "-100", "30", "-50.5", "40"), newest(lambda i: i < 100 and i % 5 != 4))
        self.assertEqual(ogr_ids("-where", "title = 'bluff erosion'"), newest(lambda i: i % 3 == 0))

    def test_ogr2ogr_filters_on_properties_named_like_options(self):
        self.assertIn("count", OPTIONS)
        for name in OPTIONS:
            with self.subTest(name):
                self.assertEqual(ogr_ids("-where", f'"{name}" = 1'), newest(lambda i: i % 4 == 1))


def nested(depth):
    return "[" * depth + "1" + "]" * depth


class Test2OddRecords(unittest.TestCase):
    """Whatever a node accepts, the clients can read."""

    ITEMS = f"{URL}/collections/{NODES[0]['archive']}/items"
    TOKEN = NODES[0]["token"]

    def write(self, members="", datetime="2020-01-01T00:00:00Z", properties=""):
        body = f'{{"type":"Feature","id":"odd","geometry":null,{members}"properties":{{{properties}"datetime":"{datetime}"}}}}'
        self.addCleanup(write, "DELETE", self.ITEMS + "/odd", self.TOKEN)
        return write("POST", self.ITEMS.replace("items", "bulk"), self.TOKEN, body)

    def read(self, written):
        self.assertEqual(written.status_code, 200, written.text)
        (item,) = pystac({"after": written.headers["Tidewater-Write"]}).search(ids=["odd"]).items()
        json.dumps(item.to_dict(), allow_nan=False, ensure_ascii=False).encode()
        self.assertEqual(ogr_ids(), ["odd", *newest()] if item.datetime.year > 1 else [*newest(), "odd"])
        return item

    def test_what_would_break_a_page_is_refused(self):
        for odd in [
            {"members": '"assets":{"a":{"title":"no href"}},'},
            {"members": '"assets":{"a":"photo.jpg"},'},
            {"members": '"links":[{"rel":"via"}],'},
            {"members": '"links":[{"href":"https://example.org"}],'},
            {"members": '"links":[{"rel":"via","href":"https://[example.org"}],'},
            {"members": '"stac_extensions":[1],'},
            {"datetime": "2016-12-31T23:59:60Z"},
            {"datetime": "0000-12-31T23:30:00-01:00"},
            {"properties": r'"note":"\ud83d",'},
            {"properties": '"depth":1e400,'},
            {"properties": f'"deep":{nested(27)},'},
        ]:
            with self.subTest(odd):
                self.assertEqual(self.write(**odd).status_code, 400)

    def test_what_comes_close_is_read(self):
        for odd in [
            {"members": '"stac_extensions":null,"assets":{"":{"href":"a b.tif","roles":7}},"links":[{"rel":"","href":"#"}],'},
            {"datetime": "2020-01-01t00:00:00.123456789012z"},
            {"datetime": "2020-01-01 00:00:00+23:59"},
            {"datetime": "0001-01-01T00:00:00Z"},
            {"properties": r'"note":"\ud83d\ude00\u0000","depth":1e308,"serial":' + "9" * 300 + ","},
            {"properties": f'"deep":{nested(26)},'},
        ]:
            with self.subTest(odd):
                self.read(self.write(**odd))

    def test_relative_assets_keep_their_meaning(self):
        members = '"links":[{"rel":"self","href":"https://example.org/a/odd.json"}],"assets":{"a":{"href":"../b/1.tif"}},'
        self.assertEqual(self.read(self.write(members)).assets["a"].get_absolute_href(), "https://example.org/b/1.tif")


class Test3BehindAProxy(unittest.TestCase):
    def start_nginx(self, node):
        guide = (Path(__file__).parent.parent / "docs/operating.md").read_text()
        recipe = re.search(r"```nginx\n(.*?)```", guide, re.DOTALL)[1].replace("http://127.0.0.1:7700", node["url"])
        at_root = recipe.replace("/coast/", "/")
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        paths = "".join(f"{kind}_temp_path {folder};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
        (folder / "nginx.conf").write_text(
            f"user root; daemon off; master_process off; pid {folder}/pid; events {{}}\n"
            f"http {{ access_log off; {paths} server {{ listen 127.0.0.1:{PROXY_PORT}; {recipe} {at_root} }} }}"
        )
        nginx = self.enterContext(subprocess.Popen(["nginx", "-e", "stderr", "-c", folder / "nginx.conf"]))
        self.addCleanup(nginx.terminate)
        while nginx.poll() is None and not (folder / "pid").exists():
            time.sleep(0.05)
        self.assertIsNone(nginx.poll())

    def restart_with(self, folder, old, new):
        settings = folder / "tidewater.toml"
        settings.write_text(settings.read_text().replace(f"\n{old}\n", f"\n{new}\n"))
        subprocess.run([TIDEWATER, "cluster", "down", "--dir", CLUSTER], check=True)
        subprocess.run([TIDEWATER, "cluster", "up", "--dir", CLUSTER], check=True)

    def test_the_recipe(self):
        node, base = NODES[1], f"http://127.0.0.1:{PROXY_PORT}/coast"
        folder, reader = CLUSTER / node["dir"], {"Authorization": "Bearer reader-0123456789abcdef"}
        self.start_nginx(node)
        self.restart_with(folder, "public = true", "public = false")
        self.assertEqual(requests.get(node["url"] + "/search", PATIENT).status_code, 200)
        self.assertEqual(requests.get(base.replace("/coast", "/search")).status_code, 403)

        (folder / "reader.tokens").write_text(reader["Authorization"].split()[1])
        self.restart_with(folder, 'base_url = ""', f'base_url = "{base}"')
        self.assertEqual(requests.get(base + "/search").status_code, 401)
        self.assertEqual([item.id for item in Client.open(base + "/", headers=reader, parameters=PATIENT).search(limit=13).items()], newest())
        page = requests.get(base + "/", headers=reader | {"Accept": "text/html"})
        self.assertEqual((page.status_code, page.url), (200, base + "/map/"))

        writer, record = {"Authorization": "Bearer " + node["token"]}, feature(1) | {"id": "a/../b", "padding": "x" * 2_000_000}
        made = requests.post(f"{base}/collections/{node['archive']}/items", json=record, headers=writer)
        self.assertEqual(made.status_code, 201)
        gone = requests.delete(made.headers["Location"], headers=writer | {"If-Match": made.headers["ETag"]})
        self.assertEqual(gone.status_code, 204)


class Test4OneNodeDown(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.pystac_under_way = pystac().search(limit=13).items()
        next(cls.pystac_under_way)
        cls.ogr_under_way = subprocess.Popen(OGR2OGR, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        cls.ogr_under_way.stdout.read(1)
        os.kill(int((CLUSTER / NODES[3]["dir"] / "pid").read_text()), signal.SIGKILL)

    def test_pystac_client(self):
        self.assertRaisesRegex(APIError, "archives that could", pystac_ids)
        self.assertRaisesRegex(APIError, "archives that could", list, self.pystac_under_way)
        self.assertEqual(pystac_ids({"min_coverage": 0.5}), newest(lambda i: i % 4 != 3))

    def test_owslib(self):
        self.assertRaisesRegex(RuntimeError, "archives that could", owslib_ids)

    def test_ogr2ogr(self):
        self.assertRaises(subprocess.CalledProcessError, ogr_ids)
        self.assertIn(b"archives that could", self.ogr_under_way.communicate()[1])
        self.assertNotEqual(self.ogr_under_way.returncode, 0)


if __name__ == "__main__":
    unittest.main(verbosity=2)
