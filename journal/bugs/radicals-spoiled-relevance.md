# One radical got searches by relevance refused during an upgrade

**Found by** the independent tester of numbers (numbers-6).

**How it showed.** `q=salinity&sortby=relevance` gave 503 across the releases if a match had a radical. Until a rebuild, `海岸` also matched across one.

**Cause.** [As a word](radicals-were-spaces.md), a radical counted in its record's length. The planner then worked out another rank than the owner had claimed.

**Fix.** Radicals are left out of the length, so all releases and segments give one rank. A Chinese phrase is tested on the records that have radicals until their segment is rebuilt.

**Cost.** A record with radicals ranks a little higher than its plain twin. In a segment with Chinese text, positions no longer bound a length, so an order by relevance reads more lengths; that was not measured. A member of 0.4.0 can still count a phrase across a radical.

**Test.** `index.TestRadicalsChangeNoRankAndNoPhraseSkipsOne`.

**What was rejected.** Accepting either rank: a planner of 0.4.0 would not, and a record whose rank changed between two pages would come twice or never.
