# Wrong times were stored in silence

**Found by** the independent testers of the clients and of the leads (clients-3, -7, -15, leads-16), and known before for headers that are not understood (K14).

**How it showed.** `2023-04-02 00:00:00` beat a column with `14:30`. `Liegeplatz` and `quartz` were read as hours east of Greenwich. `09:30-11:00` was 09:30 in the zone -11:00.
`year,mm,dd` was the whole year. Each import exited with 0.

**Cause.** Where there were two readings, the code took the first that worked, and dropped what was left over.

**Fix.** Two times of day are joined in one place (`dates/agree.go`): midnight gives way, and any other must agree. An offset that is written like its time is a question, unless `--timezone` has it.
A column of zones is found by whole words, and its numbers are hours only if its name says so. `mm` is a month among the other parts of a date, and a day with no month is refused.
A word in the brackets of a time's header that is not understood asks for `--timezone`. The reading that ids are made from is unchanged.

**Cost.** Some files that loaded now need a flag, such as one with `09:30-05:00` or `time (hora)`. A zone in another language outside brackets is still not seen.

**Test.** `importer.TestTimesThatHaveTwoReadingsAreNotGuessed`.
