# A reset drew the same dead witnesses

**Found by** the independent tester of the operator's tools.

**How it showed.** With three of seven members dead, a node answered but took no writes. A steward reset its witnesses, as the manual advised. It then stopped answering too, and after a restart it pledged `anything` for good.

**Cause.** A reset draws six of all members by the roster alone, so that an empty disk knows them. Among seven those are the same six.

**Fix.** With `--url`, the command works out the draw and signs nothing unless a read quorum of it may be up. It names the dead, and advises their removal, as the manual now does.

**Cost.** One request. An offline steward is not checked, since it cannot know who is down.

**What failed.** The step cannot name living witnesses, since earlier releases would draw others.
At first only a link that was down counted. The independent tester of stewards showed that a hung member keeps its link. Silent ones now count too, but only while the node itself works, since members that all need a reset are silent as well.

**Test.** `TestAResetThatWouldDrawTheDeadIsRefused` and `TestAResetThatWouldDrawTheSilentIsRefusedIfItsNodeWorks` in `cmd/tidewater`.
