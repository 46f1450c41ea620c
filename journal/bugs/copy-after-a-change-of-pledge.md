# A copy passed for witnessed after its node had left the pledge manifest

**Found by** seed 1000056 of the simulation's `TestClones`.

**How it showed.** A node was restarted with `sealed` in place of `manifest`, and its files were copied. Cut off, it acknowledged a delete. The copy was put back, needed no `vouch`, and returned the record.
`area` and `anything` did the same.

**Cause.** A start notes beside its key whether its writes are witnessed. The old pledge was still in force at that moment, so the note said yes for the life of the process.
A copy from the middle of the change was also judged by its committed pledge alone.

**Fix.** The note says yes only under the setting `manifest`. A copy counts as witnessed only if its pending pledge agrees, which also catches most notes that d996993 left.

**Cost.** A folder that is moved before a change to `manifest` has begun needs `vouch`.

**Test.** `sim.TestACopyFromAChangeOfPledgeIsNotTakenForWitnessed`.
