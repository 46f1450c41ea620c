# One slow witness stopped all writes on a thin line

**Found by** the independent tester of the fixes to thin lines (wires-1). An [earlier fix](bulk-between-thin-lines.md) caused it, and no release has it.

**How it showed.** A node had an uplink of 3.8 Mbit/s, its mirror a downlink of 1.5, and one of six witnesses one of 0.1. A write of 100 KB stopped all writes for 5 to 6 s, with 503s.

**Cause.** A witness's turn lasted until it had answered its long Append, or for a second for each 16 KiB. Meanwhile the others were sent no Append, however short, though the uplink was idle.

**Fix.** Both changes apply only while the line counts as thin.

- A turn ends once the uplink has had time to carry the Append twice. The rate is the best of the witnesses' last turns, or that of the segment that has just shown the line to be thin.
- A turn holds back only the witnesses whose next Append may be long too.

The tester's script holds with each of three witnesses as the slow one, and no write took over 1.9 s. Bulks at 0.8 Mbit/s take as long as before.

**Cost.** A slow witness still costs a long write up to two turns. If the uplink falls under half of its measured rate, turns overlap until it is measured again.

**What failed.** Either change alone fails the test.

**What remains.** A line that is found thin by unanswered Appends has no measured rate. If the slow witness has the first turn then, writes wait as before, for up to 20 s.
Only the Go test shows that. A guessed rate would put several copies at once on the thinnest lines, so none was tried.
At 1.9 Mbit/s the two turns also take the first write of 100 KB past its 3 s, in 3 of the next tester's 4 runs (recent-7). Shorter turns would overlap on a line that is only uneven, so none were tried.

**Tests.** `register.TestOneSlowWitnessStopsNoWriteOnAThinLine`. `register.TestKnownSlowWitnessThatHasTheFirstTurnOnALineOfUnknownRate` and `register.TestKnownSlowWitnessThatCostsALongWriteItsTimeOnAThinnerLine` have what remains.
