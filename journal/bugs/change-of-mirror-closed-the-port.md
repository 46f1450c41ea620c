# A change of mirror closed the client port

**Found by** the independent tester of hosted mirrors (hosts-8, and audience-10 by the tester of audiences).

**How it showed.** Beside an upload of 30 s, `mirror use` had every connection refused for 29 s. If the new `listen` was in use, the node ended.

**Cause.** The restart ended the node as SIGTERM does: it closed the port first, and then waited for every request. Nothing went back if the new settings could not be bound.

**Fix.** As at a reopening, the port answers `recovering` while requests end. It is closed only once the node is, and opened again at once. A port that cannot be bound brings the former settings back.

**Cost.** A request that needs over 11 s more is cut off.

**Test.** `recipes.TestASlowUploadDoesNotHoldUpAChangeOfMirror` and `TestARestartOntoABusyPortGoesBackToTheFormerSettings`.
