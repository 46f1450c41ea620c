# Witnesses that a takeover brought back ruled out a node wrongly

**Found by** the independent tester of the fixes to members. It is open, and 3125d45 has it too.

**How it showed.** Of six members, four were off and were removed. One of the other two acknowledged a write. New stewards then took over from the roster of six, and the four restarted first. 38 s after the write, a search was `complete` without it.

**Cause.** By reading: the node had changed its witnesses under steps that the takeover dropped. The four still held its earlier pledge, and vouched for that.

**Fix.** None was tried. A witness could doubt every ward when it takes a takeover, until that ward confirms its pledge, as one that [parts](removal-stopped-writes.md) does.

**Test.** `bugs/run takeover-revives-witnesses`, which is expected to fail.
