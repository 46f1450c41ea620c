# An empty first page passed for a whole one

**Found by** the independent tester of `watch` and web addresses (urls-1).

**How it showed.** The first page had a `Link` to the next and no body, and the others were lists. A sync deleted its records.

**Cause.** Any text was taken as a first page, and the later lists showed their ends.

**Fix.** A blank first page that links to another fails the read, as a later one does. So does any first page that is no whole list, if lists follow. The independent tester of pages found one that ended after its byte order mark (pages-3).

**Cost.** It is not tried again within the read.

**Test.** `TestAnEmptyFirstPageFailsTheRead`.
