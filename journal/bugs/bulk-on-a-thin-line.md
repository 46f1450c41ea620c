# On a thin line, a paired node's bulk was never acknowledged

**Found by** the independent tester of failing seeds (seeds-8), and by measurement (K222).

**How it showed.** With an uplink of 0.4 Mbit/s, every try of a bulk of 1.4 MB got a 503 for 150 s.

**Causes.**

- The leader sent a segment of 2.6 MB, and then 400 KB to the witnesses and filters to the keepers, all at once. The line dropped nearly half of its packets, and the lease lapsed.
- A staging was given up at the first moment at which the log's link fell behind, which the upload itself caused.
- A forwarded bulk was given up after 2 s with no ping from the mirror. A full uplink loses the pings' acknowledgements, and we infer that TCP then held them back.

**Fix.** The leader now [holds those back](bulk-between-thin-lines.md). A first fix handed the lead to the mirror, which failed if that had a thin line too.
A staging goes on while its bytes move, and bytes that are acknowledged end a link's silence.

**Cost.** A write of 256 KiB to 1 MiB waits up to about 5 s longer for a mirror that stops during its upload.
An upload is not followed on macOS or through a relay.

**Tests.** `thinline_test.go` in package `core`, and `mirror.TestAnUploadThatMovesEndsASilence`. The whole was run only on real processes.

**What failed.** Giving the upload's rate to the pacer lost the lead all the same, in three runs of three. An ordinary offer lapsed before the forwarded bulk had arrived.
Prolonging it took three tries and over two minutes, since a write that arrives before the take-over is refused.
