# A hosted mirror stopped learning its host's rosters

**Found by** the independent tester of hosted mirrors under load (hosted-3).

**How it showed.** The only member with an open port moved, and every operator copied in the new roster. The hosted mirror went on dialling the old address. One that was removed and admitted again never heard of the second step. The archive had no second copy meanwhile.

**Cause.** The mirror read its host's roster only until its first admission, as if it would have links from then on.

**Fix.** It reads that for as long as it runs.

**Cost.** One reading of the roster every 3 s. A `roster.pem` that is copied into the host's folder now takes effect with no restart, through the mirror. A host under another charter makes its mirror log an error at each reading.

**Test.** `hiddentest.TestAnAdmittedMirrorGoesOnLearningItsHostsRosters`.
