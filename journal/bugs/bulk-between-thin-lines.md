# Bulks waited in vain between thin lines

**Found by** the independent tester of the fixes to links (paths-1, paths-2). Two earlier fixes caused it.

**How it showed.** At 0.8 Mbit/s, a bulk of 0.7 MB went unacknowledged for 90 s if the mirror had such a line too, or ran 0.4.0. Release 0.4.0 mostly took it at the first try.

**Causes.** A trace of the leader's requests showed three things that filled the line until the lease lapsed.

- The addendum had grown to 129 KB for each of six witnesses, by its spill of new keys.
- Only entries made an Append count as [long](long-entry-sent-thrice.md). So a repeat overtook the manifest, the witness said that it lacked it, and was sent it again.
- Up to 650 KB of layers left for the keepers within 3 s.

The [hand-over for a thin line](bulk-on-a-thin-line.md) only moved all that to a mirror whose line was no better.

**Fix.** A witness is sent no Append while a long manifest is on its way to it, on any line, and by a node with no mirror too.
A paired machine's line counts as thin for ten minutes once a segment moves at under 2 Mbit/s, or most witnesses leave a long Append unanswered for 2 s. One that arrives quickly ends that. On a thin line:

- An addendum that would need a spill lists no keys, and matches any word.
- Long Appends go to one witness after another. That let [a slow one](slow-witness-on-a-thin-line.md) stop all writes.
- Keepers fetch all but the smallest layers, at 32 KiB/s in all.

The hand-over is gone. Each case now passes at the first try, in 13 s, in three runs of three.

**Cost.** Each further such bulk takes 20 to 25 s. Beside small writes, the independent tester of the fixes to thin lines measured 22 to 32 s at 0.8 Mbit/s.
The hand-over to a fast mirror took 9 s, after one 503.
Layers leave slowly, and the archive is asked for every word meanwhile. A mirror's thin downlink, or a cut during a long write, can cause the same verdict.
A long manifest that is lost is sent again up to 6 s later, or 20 s on a thin line.

**What failed.**

| Attempt | Result |
| --- | --- |
| Turns alone | Layers took most of the line, and no first try passed in six runs |
| No spill, but the full list of 24 KB | Six went at once as datagrams, and their retries filled the line |
| No limit on layers | The first bulk mostly passed, and the second got no share of the line for a minute |
| Handing over once the bulk is acknowledged | The next bulk got a 503, and more did if the mirror's line was thin |
| Layers in pieces of 8 KiB | Keepers refuse a piece under 256 KiB |

**What remains.** A write of under 256 KiB has no segment, so the line is not measured before seven copies leave. At 0.8 Mbit/s the first such bulk passed at its fifth try, and the next at once. With 0.4.0, eleven tries failed.
No upload is measured on macOS or through a relay either. Those cases were not run.

**Tests.** `transit_test.go` in package `register`, `manifest.TestOnAThinLineAnAddendumMatchesAnyWordInPlaceOfASpill` and `gossip.TestLayersLeaveMostOfAThinLineToWrites`.
`bugs/run first-bulk-on-a-thin-line` has what remains. With the arguments `both` or `earlier` alone, its script plays the cases that are fixed.
