"""Prints a sample file repeated to so many rows, each with an id of its own.

    repeat.py ROWS FILE...            tables with one header, NDJSON, or a FeatureCollection
    repeat.py ROWS --scripts FILE     NDJSON, with its titles and descriptions in Greek, Cyrillic and Chinese letters
    repeat.py ROWS --escaped FILE     the same, written with escapes
"""

import csv
import json
import string
import sys
from collections.abc import Iterator
from itertools import cycle, islice
from pathlib import Path
from typing import Any

Feature = dict[str, Any]

ALPHABETS = [str.maketrans({c: chr(first + i % 24) for i, c in enumerate(string.ascii_letters)}) for first in (0x3B1, 0x430, 0x6D77)]


def repeat_table(rows: int, names: list[str]) -> None:
    tables = [list(csv.reader(Path(name).read_text(encoding="utf8").splitlines(keepends=True))) for name in names]
    header = tables[0][0]
    ids = [i for i, name in enumerate(header) if name.lower() in ("id", "event_id", "eventid", "occurrenceid")]
    out = csv.writer(sys.stdout)
    out.writerow(header)
    whole = [row for table in tables for row in table[1:] if len(row) == len(header)]
    for n, row in enumerate(islice(cycle(whole), rows)):
        out.writerow([n + 1 if i in ids else cell for i, cell in enumerate(row)])


def lines_of(rows: int, features: list[Feature], escaped: bool) -> Iterator[str]:
    rests = [json.dumps({k: v for k, v in f.items() if k != "id"}, ensure_ascii=escaped, separators=(",", ":"))[1:] for f in features]
    for n, rest in enumerate(islice(cycle(rests), rows)):
        yield f'{{"id":"r{n}",{rest}'


def main(rows: int, names: list[str]) -> None:
    flag = names.pop(0) if names[0].startswith("--") else ""
    if names[0].endswith(".csv"):
        repeat_table(rows, names)
        return
    text = Path(names[0]).read_text(encoding="utf8")
    if names[0].endswith(".geojson"):
        lines = lines_of(rows, json.loads(text)["features"], False)
        print('{"type":"FeatureCollection","features":[' + next(lines))
        sys.stdout.writelines(f",{line}\n" for line in lines)
        print("]}")
        return
    features = [json.loads(line) for line in text.split("\n") if line]
    for feature, alphabet in zip(features if flag else [], cycle(ALPHABETS), strict=False):
        for name in feature["properties"].keys() & {"title", "description"}:
            feature["properties"][name] = feature["properties"][name].translate(alphabet)
    sys.stdout.writelines(f"{line}\n" for line in lines_of(rows, features, flag == "--escaped"))


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
