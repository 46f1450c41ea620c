# A mention of a zone above the header moved the times

**Found by** the independent tester of how tables and shapes are read (cells-2).

**How it showed.** Under `office hours 9-5 EST`, 09:30 was stored as 14:30.

**Cause.** The last line with a zone and a word for time set the zone.

**Fix.** Only a line that says nothing but the zone of the times sets it. Other mentions are a question, unless such a line names that zone or UTC. So are two such lines that differ.

**Cost.** A zone within a longer sentence needs `--timezone`.

**Test.** `importer.TestWeakEvidenceMovesNoTime`.
