# A record of nearly 4 MiB could be exported and not imported again

**Found by** an independent tester, by reading.

**How it showed.** The export of a record within about 600 bytes of the limit was listed as too large by `import`, and a `PUT` of what a `GET` gave was a 413.

**Cause.** The limit held for the text as written too, and that has the links and members which the node adds and does not store.

**Fix.** The limit is on what is stored. The text may have 16 KiB more.

**Cost.** None. What a second import does store, a longer source's name or a point's `bbox`, still counts: members of earlier releases refuse a larger record.

**Test.** `TestARecordOfNearlyTheLargestSizeImportsAgain` in `cmd/tidewater`.
