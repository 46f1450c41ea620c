# Some whole pages failed a read

**Found by** the independent tester of `watch` and web addresses.

**How it showed.** A byte order mark stopped the following of `next`, and pages of JSON lines failed if the first had one line.

**Cause.** The mark made the page no JSON, and one line was taken for a document.

**Fix.** The mark is dropped, and a first page that is one record begins lines.

**Still open,** with no attempt. A first page that is hung up on, and JSON that is cut cleanly, are not tried again. A page on another server cannot link back. An empty last page with no `type` is a bad row. Each fails with a message.

**Cost.** None known.

**Test.** `TestPagesMayHaveAByteOrderMarkOrOneLine`. For what is open, `TestKnownPagesThatFailARead` and `TestKnownEmptyLastPageWithNoType`.
