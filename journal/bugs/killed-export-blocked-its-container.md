# An export that was killed in a container never ran again

**Found by** the independent tester of feeds (feeds-19).

**How it showed.** Each later run failed with "file exists".

**Cause.** The draft was named by the process id, which is the same in each run of a container.

**Fix.** The name is random.

**Cost.** None. A kill still leaves its draft, which may be deleted.

**Test.** `TestADraftThatIsLeftBlocksNoLaterOne` in cmd/tidewater.
