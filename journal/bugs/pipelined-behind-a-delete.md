# A read that was pipelined behind a delete was refused

**Found by** the independent tester of the fixes to answers.

**How it showed.** On one socket of a sound node, a `DELETE` that followed a `GET` of its record took 0.84 s, and the `GET`s behind it got 503: 134 of 492 replies.

**Cause.** A delete waits until no earlier read can still send the record, which is that read's deadline plus 100 ms. Replies on a socket go in order, and a deadline ran from a request's arrival.
So the read had no time left when its turn came, and its refusal was no more timely than an answer.

**Fix.** A read whose deadline passes while a write before it on its connection is served gets its time anew, from that write's end. This holds whatever the write waited for.

**Cost.** If the write ends in the 100 ms after the deadline, and a member is silent too, the read is late where it was refused just in time.

**What was left alone.** A read that has any time left keeps its deadline, since it can still be answered or refused on time. Ending a hold as soon as its reply has left would shorten
this delete, but not one that waits for another client's read, for witnesses or after a start.

**Test.** `TestReadsThatArePipelinedBehindADeleteAreAnswered` in `cmd/tidewater`, `api.TestOnlyASearchThatAWriteHasLeftNoTimeGetsItsDeadlineAnew`.
