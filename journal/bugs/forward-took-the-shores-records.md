# A forward took over records that were not its own, or counted them as sent

**Found by** the independent tester of the connectors (feeds-2, feeds-27).

**How it showed.** A boat carried a copy of the shore's 20 records, and later cleared it. `forward` deleted all 20 on shore. A boat with a new key reported a delete that the shore had ignored. Both exited with 0.

**Cause.** A forward was judged as an import, which adopts an equal record with no source. Equal records of another source, and deletes of them, were skipped and not reported.

**Fix.** `sources.Judge` takes the caller's intent, and a forward never adopts. The reply lists what was left, and the boat counts none of that as sent. It exits with 1 for a write that another source holds, and for a delete of a record from its own earlier key.

**Cost.** A boat that carries records which the shore has imported exits with 1 when it forwards them.

**Not chosen.** Letting a new key take the old one's records by the archive's name: two boats may have one name.

**Test.** `sourcetest.TestABoatThatClearsItsCopyLeavesTheShoresRecords` and `TestABoatWithANewKeyIsToldOfItsEarlierRecords`.
