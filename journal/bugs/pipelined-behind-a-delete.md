# A read that is pipelined behind a delete is refused

**Found by** the independent tester of the fixes to answers. It is open.

**How it showed.** On one socket of a sound node, a `DELETE` that followed a `GET` of its record took 0.84 s, and the `GET`s behind it got 503: 134 of 492 replies.

**Cause.** A delete waits until no earlier read can still send the record, which is that read's deadline plus 100 ms. Replies on a socket go in order, and a deadline runs from a request's arrival.

**Fix.** None was tried. A planner tells an owner that its reply has left only for a client on another machine, and then no earlier than the reply's end. Telling it always would shorten this wait, but not one for another client's read.

**Test.** `TestKnownRefusalOfAReadThatIsPipelinedBehindADelete` in `cmd/tidewater`, which is expected to fail.
