# The check of the first fixes after 0.4.0

A record. Three independent testers found 35 bugs in 0.4.0, a few of them twice. Eight more each tried one group of fixes, and found 54, of which the fixes had caused 31.
Those that are fixed have entries under [bugs](bugs/README.md), and the rest are in the [README](../README.md#known-issues).

## Scripts that were replaced

A fix made their set-up impossible, or changed the manual's steps. The replacements are in [experiments/replaced](../experiments/replaced).
They take the folder of the original scripts from `$FINDS`, and 0.4.0 from `$LAST`. That for a new key needs `bugs/recipes/lib.py` of 4334e797 on its path.

| Original | Replacement | Why |
| --- | --- | --- |
| pairs-7, record-2, tools-1 | `new_key_keeps_mirrors_writes.py ID` | The old steps are refused, so the originals' controls show nothing. It still lacks pairs-7's pause of 2 s and its check of titles |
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
- After witnesses are reset or removed, `accept-loss`, or dropping the mirror and vouching, can give up what the mirror took alone.
- A node that is upgraded, emptied and moved to a new charter at one start, or has lost `notes`, does not wait for `vouch`.
- A clone of a process's memory is not fenced. The judge of linearizability still leaves out failed writes beside an unpaired mirror.
- `peer.Visit` draws dead addresses too, so a refill took 73 s with one dialable member of 24.
- `mirror host` and `mirror use` signal whatever holds the folder's lock. The steps for a new key delete `hosted`.
- Two planted faults of `AwaitingWitnesses` are missed, as at 0.4.0.
- `TestADeleteKeepsWhatTheOtherMachineRewroteAfterTheListing` once got a 503 on busy cores. 48 reruns did not repeat it.

**Shelves and backups**
- `restore` beside a mirror can bring nothing back, if the node's data is gone or only the mirror logged the loss.
- A stale backup can push out a later one across `accept-loss` of a damaged log, or a new key.
- An only member that goes back by hand gets no day of kept files.

**Hidden records**
- A row that changes its id and two values at once counts as new, and so as public. So does one with no id whose time is corrected under `--append`.
- A cursor for now, taken while an archive with no known write is missing, is told the ids of once public records that were hidden earlier.
- A record that is deleted and then written as hidden is sure to leave the extents only within 32,768 deletes.
- Ids in `forwarded-to-*` were not looked for after a purge. Emptying `reader.tokens` on an open port is refused, so the last reader stays in.

**Sources, exports and followers**
- A sync misses another machine's import after its check, or across a restart. A reload behind `dblink` is not seen.
- A FeatureCollection that ends with an `error` member, and a sheet that Excel cut, pass for whole.
- An export can miss a date that was corrected just before it began, and cannot check a member of 0.3.0.
- A member that is admitted between a follower's cursor and its copy can hide a delete. A delete during a boat's purge can be erased.

**Files and queries**
- An oddly named end beside a plain `date`, and a query's column named `properties`, can be misread. The question about `"101,102"` offers no way to keep it as a list.

**From the check of the second fixes**

Three testers found 38 bugs. Six more each tried a group of fixes, and found 26.

- No test shows a stall during the first fold of billions (K159), refusals after a restart of 1,000 (K199), lateness below capacity (K193), or a copy of a mirror behind NAT that does not exit.
- Nor does one show a hang-up with no coverage when memory is short (K195), a planner of 0.3.0 that sends a deleted record (K128), or two heads of one version (K151).
- Seed 9 of `TestTheSoundMachineServesBesideAJammedOne` misses its limits. `TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt` misses one in 47 of 100 other worlds. The overload `8` passes narrowly.
- `/schema` says `x-complete` without 0.4.0's long names until the node restarts.
- Under a new charter, a lost folder that is admitted after the founding does not wait for `vouch`.
- One member with no address may speak for the clocks of all such members. Forwarded writes at 16 Mbit/s once got "has stopped answering" with no fault.
- No story reaches the judge's `lostWithWitnesses`, which does not check that the reset followed the write.
- A witness that lacks a backlog takes none beyond its room. A leader of 0.4.0 can fill the room that is kept for deletes.
- A column `date et heure` is refused.
