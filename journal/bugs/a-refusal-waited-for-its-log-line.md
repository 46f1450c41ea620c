# A refused search was late while the log's disk stalled

**Found by** a developer who ran `.ci/take-over` on a file system that was frozen for 2 s, about every 20 s.

**How it showed.** 36 replies came up to 2 s after their deadlines, from nodes that went on answering pings. They were refusals, and arrived as the disk thawed.

**Cause.** The handler wrote "refused a search" to the log before its reply had left. The rate limit on that line spared all but a few refusals.
Whether this caused [the late replies in CI](late-beside-other-steps.md) is not known.

**Fix.** The lines for a refused search or request are written by a goroutine of their own. The same run then had no late reply.

**Cost.** A goroutine and a formatted line for each refusal. Such a line may follow a later one, or be lost if the process ends at once.

**Left.** Other lines are still written in place, such as that of a request with a wrong token. Releases 0.3.0 and 0.4.0 keep the bug, and `.ci/upgrade` times them too.
In `.ci/shelves` under the same fault, 12 replies were still late. The five that were listed came from a paused node whose return was noted as the freeze began, and which woke as that ended.
Probably the harness was held up in writing its note, before it sent the signal.

**Test:** `api.TestARefusalDoesNotWaitForItsLogLine`.
