# A first page, or a collection that had failed, passed for whole

**Found by** the independent tester of the last repairs (repairs-3), and by reading. Cursors in unknown words were known (K120).

**How it showed.** `import` exited with 0 for a cursor beside `"truncated": false`, and for the address of the next page under `weiter`. A sync deleted what a collection lacked that ended with `"error": true` or `errorMessage`.

**Cause.** Any false flag counted as denying a cursor, though some speak only of their own page. An unknown member was judged by its name alone. An error counted only as text or an object, under one spelling.

**Fix.** Only a member about further pages denies a cursor. An address that asks for a later page marks a part under any name. An error is told by the words of its name, whatever the type of its value.

**Cost.** A last page that repeats its cursor beside `"truncated": false` exits with 3.

**Test.** `sourcetest.TestAPageIsToldByTheWordsOfItsMembers` and `TestACollectionThatEndsWithAFailureIsNotWhole`.

**Later.** Headers of paging and of caches are told by the words of their names too, and a `last` link by a number at the end of its path. A member that only a middle page has marks a part, whatever its name.
A single file from a cache still confirms its own gap. To doubt it would make every user of a CDN give `--whole`, and so lose the guards against a cut.

**What has no cure.** `"weiter": "b"` and `"maker": "b"` differ only in a word that we do not know. GeoJSON allows any member, so to refuse both would refuse whole files. Such a page exits with 0, but [shows no end](web-reads-passed-for-whole.md) to a sync. `TestKnownFilesThatAreMisread` has it.
