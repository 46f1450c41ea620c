# A machine proved an absence by a roster that nobody had confirmed to it

**Found by** the independent testers of pairs (pairs-5), of clients' histories (record-3), of suspected bugs (suspects-13) and of rosters (rosters-10). The last row was a known issue.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A founder went back to when it was alone, and learnt the roster again. For 3 s its answers were complete without the third member's record | An admission shows its member to be empty as of the last beats under the roster before. In a roster of two, the founder's own beat was enough | An admission counts only at a process that has passed its check among other members |
| A mirror that missed an admission for half a second gave 404 for the newcomer's saved record, by name or under `all` | A newcomer waits for every node, and for no mirror | At a mirror such a 404 needs half of the members to show no later roster, in replies to that request |
| A mirror that was not admitted listed no members, with status 200 | Having no view was taken for an empty list | It gives 503 |
| New stewards dropped an admission, and all who knew of it went back to snapshots. Admitted again, the member counted as empty | Only members' memory told of dropped steps | No newcomer counts as empty once the stewards have changed |

**Cost.** A mirror asks every member before it says that a name is unknown. In an alliance that has changed stewards, searches are incomplete from an admission until that member's first start.

**Considered, and left out.** Having newcomers wait for mirrors too. Each dead mirror would delay them by 30 s.

**Test.** `witness.TestAnAdmissionShowsNobodyEmptyUntilOthersHaveConfirmedTheRoster`, `api.TestAMirrorProvesNoAbsenceByBeatsAlone`, `TestOnlyAnAdmittedMirrorSaysWhatTheAllianceLacks`, and the story `stewards-snapshots-of-all-who-knew-an-admission`.
