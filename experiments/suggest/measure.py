"""Measures /suggest on known misspellings, at a node that holds none of the records.

Usage: measure.py URL MISSPELLINGS SEED COUNT TEXT...
MISSPELLINGS has lines of WRONG->RIGHT, as codespell's dictionary does. It draws COUNT right words that
occur in the TEXT files, which the alliance has imported, and one misspelling of each that does not.
"""

import http.client
import json
import random
import re
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

url, listed, seed, count, *texts = sys.argv[1:]
known = {word for path in texts for word in re.findall(r"\w+", Path(path).read_text().lower())}
slips = {}
for wrong, right in re.findall(r"^([a-z]+)->([a-z]+)$", Path(listed).read_text(), re.M):
    if right in known and wrong not in known:
        slips.setdefault(right, []).append(wrong)
draw = random.Random(int(seed))
node, times, places, asked = http.client.HTTPConnection(urlsplit(url).netloc), [], [], 0
for right in draw.sample(sorted(slips), min(int(count), len(slips))):
    began = time.monotonic()
    node.request("GET", "/suggest?q=" + draw.choice(slips[right]))
    reply = json.load(node.getresponse())
    times.append(1000 * (time.monotonic() - began))
    offered = [s["text"] for s in reply.get("suggestions", [])]
    places.append(offered.index(right) if right in offered else 99)
    asked += reply.get("asked", 0)
times.sort()
n = len(times)
print(f"{n} words: first {sum(p < 1 for p in places) / n:.1%}, first three {sum(p < 3 for p in places) / n:.1%}, "
      f"offered {sum(p < 99 for p in places) / n:.1%}; {asked / n:.1f} archives; "
      f"ms: median {times[n // 2]:.1f}, p99 {times[n * 99 // 100]:.1f}, worst {times[-1]:.1f}")
