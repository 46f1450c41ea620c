# The roster's quorums let a newcomer be hidden

**Found by** the designers' reasoning (K7), and the independent testers of leads and of faulty members (leads-6, faulty-L5).

**How it showed.** A planner gave 404 for a newcomer's acknowledged record, and called searches `complete` without it. Once the small side of a cut had removed two members in a row.
Once one faulty member of seven had told the newcomer that it stored its admission, and the planner that it did not.

**Cause.** A planner counted half of the roster before its last step, but a removal does not wait for the step before it to settle, so a rival can branch earlier. And a majority and a half overlap in a single member.

**Fix.** `Tally` and `Unrivalled` go back over every step that did not have to wait. From seven members on a newcomer needs one more than a majority, so the quorums overlap in two, for planners of the last release too.
Across a merged fork it needs every member to have the merged roster, since a side can hold a roster that the merged order never had.

**Cost.** A newcomer to seven members writes once five have its admission. After a merged fork, a dead member blocks newcomers and a new mirror until it is removed, or a later newcomer has pledged.
If most of a roster was removed in one run of steps, a planner that has never heard from one of the rest doubts its roster.

**What failed.** Trusting a member's manifest over its echo cures the one fault that was shown, but a liar can sign two manifests.

**Test.** The stories `roster-fork-with-two-removals` and `roster-quorums-bear-a-liar`.
