# CQL2 escapes found the wrong record

**How it showed.** `note = 'north\nend'` found the record with a backslash and an n, and missed the one with a newline. Geometries with heights but no `Z`, or with a plus sign, got a 400.

**Cause.** Strings knew only quotes and the doubled backslash, and geometries went to a strict reader of well-known text.

**Fix.** The seven control escapes are read, in patterns too. A position is cut to two plain numbers before the reader sees it.

**Cost.** `'a\b'` used to match a backslash. The changelog has the step.

**Test.** `cql2.TestFiltersHaveThreeValues`.
