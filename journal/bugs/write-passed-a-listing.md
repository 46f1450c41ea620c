# A write could add a record behind a listing

**Found by** the independent tester of the seams of the core (seams-2, 3 and 8).

**How it showed.** A write that had been given up at a paused mirror added its record after `delete --id` or `--sync` had succeeded. An import that was being stored while its source was hidden stayed public.

**Cause.** Writes are ordered by their ids. A request that acts on all the records of a kind names none that it does not find.

**Fix.** A listing, and the hiding of a source, is a fence. It waits for the writes that are running. An earlier one that has yet to run is refused if its client has hung up. A new epoch is such a fence too.

**Cost.** A listing waits for writes under way. A client that closes its side early, or writes at a mirror of 0.4.0, may get a 503 if a listing passes its write.

**Test.** `writeorder.TestAFenceRefusesOnlyEarlierWritesThatWereGivenUp`, `api.TestARequestForAllOfASourceWaitsForAWriteThatIsRunning`.

**What remains.** A client whose hang-up has not arrived looks like a slow one, as does one behind a proxy that holds its write. Refusing every earlier write would refuse each slow upload beside a sync.
