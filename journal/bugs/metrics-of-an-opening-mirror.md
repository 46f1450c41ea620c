# A mirror's `/metrics` failed while it was opening

**Found by** the lead, with a script that restarts an emptied mirror while clients poll it.

**How it showed.** A 500, and a stack trace in the log. A mirror with no roster yet failed every scrape.

**Cause.** The state of the node's sources asked the mirror for its link, though the stand-in for a mirror that is not open has none.

**Fix.** A mirror that is not open has no link to its node. It costs nothing.

**Test.** `api.TestANodeOrMirrorThatIsNotOpenServesItsMetrics`.
