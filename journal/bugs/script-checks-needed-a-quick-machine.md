# The checks of clients and of the map failed if a disk or core stood still

**Found by** a developer who ran the scripts of `.ci` beside a busy disk, on cores that stood still for up to 1.5 s.

**How it showed.** Every test of `.ci/map` failed, since one write of its set-up got "503, try again: too few of this node's witnesses have stored the write in time".

**Cause.** The checks sent each write once, though a node gives up after 3 s and asks for another try.
`.ci/clients` also required hundreds of searches to be whole within the default 750 ms, and `.ci/s3` a count of a million records. Those were found by reading. None of these checks is about time.

**Fix.** `.ci/patient.py` and `write` in the map's `alliance.js` repeat a write after a 503, and after nothing else. The searches have the longest deadline.
The export that must lack just one paused archive gives the others 3 s in place of 0.3. The same answers are required as before.

**Left.** The map page sets its own deadlines, of 2 s for a search. A longer stall can fail a test of it.

**Test:** `.ci/clients`, `.ci/map` and `.ci/s3`.
