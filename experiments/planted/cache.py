"""Faults in the cache of pages: wrong bytes, bytes that outlive their file, and waits that outlive their ask."""
from fault import Fault, Tests

TESTS = (Tests("base/pagecache"),)
SEARCHES = (Tests("storage/index", "TestASearchRestoresAPage|TestSearchesThroughATinyCache"),)

FAULTS = [
    Fault("A copy is trusted though its frame was reused", "base/pagecache/reader.go", "(slot(place.Load())^s)&^usesMask != 0", "false"),
    Fault("A page that fails its check is kept", "base/pagecache/batch.go", "p.err == nil && !p.file.closed.Load()", "!p.file.closed.Load()"),
    Fault("A read that ends after its file closed is kept", "base/pagecache/batch.go", "p.err == nil && !p.file.closed.Load()", "p.err == nil"),
    Fault("Closing a file leaves its bytes in the frames", "base/pagecache/file.go", "clear(c.frame(n))", "_ = n"),
    Fault("A frame is given back while it is being filled", "base/pagecache/frames.go", "run = i + 1", "fs.all[n].queue = givenBack"),
    Fault("Segments' pages enter the cache unchecked", "storage/index/pagefile.go", "{ return hasSum(sums, page, content) }", "{ return true }", SEARCHES),
    Fault("A cold phrase forgets that words can share a position", "storage/index/phrase.go", "reach |= bits.RotateLeft64", "reach = bits.RotateLeft64", (Tests("storage/index", "TestPhrases"),)),
]
