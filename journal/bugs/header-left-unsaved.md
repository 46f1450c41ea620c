# A pledge's header could leave before it was saved

**Found by** seed 681 of the simulation's `TestForks`, once a forgotten header made a start wait for its operator.

**How it showed.** A node whose disk had failed, and which then lost power, was told by a witness of a pledge that its folder had never held.

**Cause.** The reply to a former witness was sent as the echo was handled, and not after the save like every other message.

**Fix.** It is sent only while nothing is unsaved. The witness asks again.

**Cost.** None.

**Test.** Seed 681 of `TestForks`.
