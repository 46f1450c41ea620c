# One large page took a thin archive out of a member's searches

**Found by** the independent tester of links (links-5).

**How it showed.** An archive with 1 Mbit/s and no UDP was asked for 4 MiB within 8 s. It was missing from that member's searches for 33 s afterwards.

**Cause.** All asks, answers and circuits shared one lane of the stream, and a message that had begun had to be finished.

**Fix.** Asks and answers of over 32 KiB have a lane of their own, which shorter ones pass. One that reaches its deadline there is abandoned by an empty frame.
Smaller pieces alone would have left a page with a long deadline in the way of the others.

**Cost.** Three more kinds of frame, which are sent only to a peer that offers them. A link to 0.4.0 is blocked as before. Long answers still wait for each other.

**Tests.** `long_test.go` in package `link`.
