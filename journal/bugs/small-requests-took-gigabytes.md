# Small requests took gigabytes

**Found by** the independent tester of the HTTP port (port-9, port-10, port-13).

**How it showed.** Forty searches with 10,000 paths in `fields` passed 3 GB. So did one record of 400 KB with a long `self` link and many relative `href`s.
120 unfinished heads of short lines took a gigabyte.

**Cause.** Each was charged by the bytes that came in. `fields` became a tree with a map for each name, every `href` was made absolute before the record's size was checked,
and net/http keeps about 60 bytes for each header line.

**Fix.** The paths of `fields` stay as they came, in two sorted lists. `href`s are counted against the record's limit as they are made. A head of over 16 KiB is charged 128 bytes more for each line, or under TLS twelve times its size.

**Cost.** A record whose `href`s climb out of a very long path may be refused though the result would have fitted: each counts as a quarter of that path at least.

**Test.** `api.TestFieldsTakeNoMemoryForEachName`, `record.TestHrefsThatWouldGrowTooLargeAreRefusedBeforeTheyAreBuilt`, `api.TestAHeadIsChargedForEachOfItsLines`.
