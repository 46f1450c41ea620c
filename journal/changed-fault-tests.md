# The fault tests that changed with the new formats and fail-over

A reviewer who wrote none of the changes read them from `186fbc32` to `2d70072f`, and looked for loosenings that nobody had declared. Most verdicts rest on reading, a few on a mutation or on seeds, and the planted faults were not run again.

| Test | Change | Verdict |
| --- | --- | --- |
| Simulation, `auditSaved` | Allowed any value of a register's entry | Was weaker, undeclared. Repaired by the reviewer, and 200 seeds pass. The node's word for which entries it holds has since been checked against its records |
| Simulation, false reports of a loss | Excused once both disks had gone back | Was weaker. Repaired, and 300 mixed seeds pass |
| Ten stories with a mirror | Their paired output was ignored | Was weaker. Now pinned |
| `mirror-dropped`, paired | Pins a status that says writes are taken while they fail, a dropped mirror that counts as current, and no 40 s wait for a folder that forgot its mirror | Was weaker. The first two are [cured](bugs/paired-seeds.md), and a story shows the last to be safe |
| `unproven-forgotten-setting`, paired | Pinned a known regression | Was weaker. Cured |
| Unpaired seeds | A fifth of those with mirrors | Was weaker. CI has 500 of each kind again |
| Judge, a node's own version | Excused after any fault | Narrowed to partitions and its archive's faults. It now also needs `may_lag` in that reply. Still **weaker** there: a node that is cut off cannot know what its mirror has signed, and refusing `/network` would blind `status` |
| Judge, seals | A mirror is bound once a poll shows the seal | **Weaker**, as a mirror needs. The node is again held to an unseal at once |
| Judge, writes without the mirror | Allowed in pairs; the only disk is then destroyed | As strict, though only `.ci/take-over` aims at that disk |
| Judge, linearizability; recorder | New, exempting writes under 0.3.0; mirrors are called and audited | Stricter |
| Simulation, a stranded node | An excuse, since reverted | As strict |
| Simulation, `checkAbsence`, new refusals, shelves in the bounds on events | Follow the design | As strict |
| Simulation, a refill that lost power | Either disk, whole | As strict; no seed shows it |
| `TestPackets` | More NAT, with two relays spared | Stricter |
| Delivery test, three mirror stories, `paired-closing`, known issues | New set-ups or wording | As strict |
| `.ci/upgrade`, `.ci/promises` | More faults; shared set-up | Stricter; the same |
| `.ci/old-pledges.py` | Tags in place of words across releases; one scene begins under 0.3.0 | As strict for what is still promised |
| Tests of real processes | New set-ups; a lone write must survive | As strict |
| The backlog's cap; a faulty owner's proofs | Deleted | Were weaker, undeclared. Ported again |
| Planted faults of manifests | Replaced with the format | As strict by reading. One that was dropped was planted by hand, and tests failed |
| Damage to segments and packs; gossip; link version 3 | Ported | As strict |
| `FuzzDecoders` | Also allows `ErrNewerFormat` | Undeclared, and right for entries of unknown kinds |
| `TestNoMatchIsEliminated` | Races on the disk, and addenda | Stricter |
| Tests of the old filters and summary builder | Deleted with their code | Successors matched by name only |
