# A shelf that restarted as it retired kept its files

**Found by** the independent tester of suspects (suspects-11).

**How it showed.** The shelf ran, and showed as retired and empty. After a purge it still had deleted records.

**Cause.** One failed survey ended its retirement, and a retired shelf was never called again.

**Fix.** A retirement ends once the shelf is empty or lost. A retired shelf is surveyed until it is seen to be empty, and a purge waits for one that answers. The command names each retired shelf.

**Cost.** A call every 5 s to each retired shelf that is gone.

**Test.** `shelver.TestAShelfThatWasDownAsItRetiredIsEmptiedOnceItIsBack`.
