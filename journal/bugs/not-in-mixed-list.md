# `NOT IN` a list of mixed types matched where it was unknown

**Found by** the independent tester of the API and the commands (api-8).

**How it showed.** `v NOT IN (1, 'a')` found 2 and 'b', and `NOT (v = 1 OR v = 'a')` found neither.

**Cause.** A value of any one of the types counted as comparable with the whole list. A test expected that.

**Fix.** `IN` is false only where the subject has a value of every type in the list.

**Cost.** None. The node that takes the search decides, so a node of an older release still gives the old answer.

**Test.** `cql2.TestFiltersHaveThreeValues`.
