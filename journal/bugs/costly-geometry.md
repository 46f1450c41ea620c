# Some legal areas can never be searched (open)

**Found by** the designers (K28).

**How it shows.** A zigzag of 100,000 long edges, searched over a footprint of the same kind, is refused even with a deadline of 10 s.

**Cause.** The boxes of all their edges overlap, so every pair is compared.

**Fix.** None yet. We tried zigzags, combs, spirals and 50,000 parallel lines on real processes, with `intersects` and `within`. All ten searches were refused within 0.75 s, so none is late.
Hulls in place of boxes would cure the zigzag but not the spiral, and were not built.

**Test.** `bugs/run costly-geometry`, which is expected to fail.
