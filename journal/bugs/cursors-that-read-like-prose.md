# A page whose cursor read like prose deleted the other pages

**Found by** the independent tester of numbers (numbers-1), and in part known before (K120).

**How it showed.** `--sync` of a last page with `"previous": "Larus cn"` deleted the records of the page before. A page with `resume_from` exited with 0.

**Cause.** [An earlier fix](own-files-did-not-load-again.md) made such words an unknown member, which guards only the end of a file, and not even that beside a count. Names of cursors came from a list.

**Fix.** Such words keep a sync from deleting anything. They are prose only at the top of a collection in which nothing else speaks of pages. An unknown name is judged by its words, so `_scroll_id` and `search_after` mark a part, unless a total or another member denies it.

**Cost.** A whole file with `"next": "spring"` deletes nothing until that member is renamed. A cursor named in unknown words, such as `weiter`, still gives a plain import exit code 0.

**Test.** `sourcetest.TestAPageWhoseCursorReadsLikeProseDeletesNothing`, `sourcetest.TestAPageIsToldByTheWordsOfItsMembers`.

**What was rejected.** Letting `--whole` lift the guard: a followed file has that by default. Exit code 3 for any unknown member: GeoJSON allows them, and whole files have them.
