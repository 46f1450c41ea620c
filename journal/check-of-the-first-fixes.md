# The check of the first fixes after 0.4.0

**Status: a record.** Three independent testers found 35 bugs in 0.4.0, a few of them twice. Eight more each tried one group of fixes, and found 54, of which the fixes had caused 31.
Those that are fixed have entries under [bugs](bugs/README.md), and the rest are among the [known issues](../docs/known-issues.md).

## Scripts that were replaced

A fix made their set-up impossible, or changed the manual's steps. The replacements are in [experiments/replaced](../experiments/replaced).
They take the folder of the original scripts from `$FINDS`, and 0.4.0 from `$LAST`.

| Original | Replacement | Why |
| --- | --- | --- |
| pairs-7, record-2, tools-1 | `new_key_keeps_mirrors_writes.py ID` | The old steps are refused, so the originals' controls show nothing |
| rosters-2 | `new_charter_forgets_mirrors_writes.py` | The mirror refuses the write of the set-up |
| shelves-14 | `shelves-14.py` | `restore` refuses, and names steps |
| operator-2, 2b, 7, 8, 8b | `charter_empty.py`, `charter_mirror.py`, `upgrade_reimport.py` | These need `vouch`. The second also hands the mirror its roster, which its reader found needless |
| operator-3, 11 | `takeover_stuck.py`, `takeover_reset.py` | A node that stops before it has new stewards' file needs `vouch` |
| members-9 | `old_settings_start_without_mirror.py` | Only 0.4.0 still writes unwitnessed |
| leads-6 | `fork_two_steps_hide_newcomer.py` | A newcomer cannot write with two of five witnesses off. Its reader found that neither script fails without `Unrivalled` |
| triage-6, history-6, K8 | `version_falls_over_a_restart.py`, `versions-fall-in-process.py`, `known_K8.py K8` | A version may be left out |

## Limits and leads that have no test yet

Most are known only by reading. Later testers confirmed several, which now have entries of their own.

**Pairs and witnesses**
- A clone of a process's memory is not fenced.
- `TestADeleteKeepsWhatTheOtherMachineRewroteAfterTheListing` once got a 503 on busy cores. 48 reruns did not repeat it.

**From the check of the second fixes**

Three testers found 38 bugs. Six more each tried a group of fixes, and found 26.

- No test shows a stall during the first fold of billions (K159), or refusals after a restart of 1,000 (K199).
- Nor does one show a planner of 0.3.0 that sends a deleted record (K128).
- Seed 9 of `TestTheSoundMachineServesBesideAJammedOne` misses its limits. `TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt` misses one in 47 of 100 other worlds. The overload `8` passes narrowly.
- One member with no address may speak for the clocks of all such members. Forwarded writes at 16 Mbit/s once got "has stopped answering" with no fault.
- No story reaches the judge's `lostWithWitnesses`.
- A witness that lacks a backlog takes none beyond its room. A leader of 0.4.0 can fill the room that is kept for deletes.

## Leads that were struck

| Lead | Why |
| --- | --- |
| With no witnesses left, `accept-loss` gives up what the mirror took alone | [Fixed](bugs/accept-loss-passed-over-the-mirror.md). Dropping the mirror and vouching still does, as the node says when it asks for that |
| `restore` beside a mirror brings nothing back, if only the mirror logged the loss | [Fixed](bugs/mirror-repeated-a-loss.md) |
| A stale backup pushes out a later one across a damaged log, or a new key | Neither shows on real processes since [histories are ordered](bugs/snapshot-of-another-past.md). `remedies.TestASnapshotFromBeforeALossToDamagePushesOutNoBackup` plays the first |
| An only member that goes back by hand gets no day of kept files | Each start from a copy keeps them. A snapshot of the whole disk [goes unnoticed](bugs/unwitnessed-rollback.md) |
| The steps for a new key delete `hosted` | They leave the old folder as it is, and the removal names each mirror that it hosted |
| A reload behind `dblink` deletes records | It did not show when such a query was added to `check_reloads` in `.ci/sources.py`. A remote function, or a remote default of REPEATABLE READ, was not tried |
| An export cannot check a member of 0.3.0 | That release keeps no changes. The command says so, and the receipt lists the archive as `unchecked` |
