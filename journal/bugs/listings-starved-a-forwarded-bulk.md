# Frequent listings kept a bulk at the mirror from being written

**Found by** the independent tester of the fixes to the client port (numbers-3).

**How it showed.** At 16 Mbit/s, a bulk of 4 MB always got a 503 while another source was synced each second.

**Cause.** The [fence of a listing](write-passed-a-listing.md) needs later word of the client. That word travelled with the body, so it was always as old as the journey.

**Fix.** The leader keeps the body, and asks the sender.

**Cost.** One round trip for a write that a listing has passed.

**Test.** `forward.TestAForwardedWriteThatWasGivenUpCannotUndoALaterOne`.
