"""Faults on the paths that only a large archive, a costly search or a short memory turns on, and in the mending of segments."""
from fault import Fault, Tests

TESTS = (Tests("storage/index", "TestEveryPathGivesThePlainAnswer"),)
MENDS = (Tests("storage/store", "TestAMendedSegmentKeeps"),)

FAULTS = [
    Fault("A crew drops the last digits of large numbers", "storage/index/crew.go", "append(c.found, m.candidate)", "append(c.found, candidate{m.rank, 0, m.part, m.doc})"),
    Fault("A crew's matches are not counted", "storage/index/crew.go", "s.count += c.count", "_ = c.count"),
    Fault("A spool loses what it has spilled", "storage/index/scratch.go", "\treturn kept\n", "\treturn kept[:len(kept)-1]\n"),
    Fault("A small cache gives the bytes of a frame's last page", "storage/index/pagefile.go", "{ return hasSum(sums, page, content) }", "{ content[9]++; return true }"),
    Fault("A large segment lists too few lasting records", "storage/index/lasting.go", "i < len(w) && reach >= lastingReaches[i]", "i < len(w) && reach >= lastingReaches[i] && doc%2 == 0",
          (Tests("storage/index", "TestCountsInACrowdAgreeWithScan|TestSlicesAndPackedBodies"),)),
    Fault("A running store mends without sequences", "storage/store/damage.go", "helped := parts[0]", "helped := index.Part{Deleted: parts[0].Deleted, Written: 1}", MENDS),
    Fault("A start mends without sequences", "storage/store/salvage.go", "Written: listed.newest}", "Written: 1}", MENDS),
]
