# Joining by one code, and admissions that refuse no search

**Status: current.**

**The problem.** A model that tried the product as a steward found that joining took three commands, two files passed by hand and a key to compare.
One admission refused searches for about 20 s. With five members running, a sixth admission refused them until the earlier newcomers started.

## Where the two commands meet

The steward's key must stay out of every node, so the steward's command signs, and the card must reach that command. These options were weighed, not measured.

| Option | Verdict |
| --- | --- |
| The code is a signed admission of whoever holds it | A new kind of step, which 0.3.0 refuses. Working once would need the members to agree |
| The code holds the newcomer's key | The steward, and the mail, would keep a member's identity |
| A mailbox at a node's HTTP port | Serves two ends behind NAT, but that port is on loopback by default |
| A relay at a node's peer port | Serves all, but lets strangers into the members' protocol |
| **TLS between the two commands, dialled by either** | Chosen. No node changes. Two ends that are both behind NAT need a tunnel, or the files |

The code has a secret of 128 bits, from which HKDF gives the newcomer's key for the handshake, and a hash of the steward's one-time key. The alliance's id alone would not do as a pin:
a node trusts its roster file even where that hands the alliance to a new steward. That makes a code about 130 characters. One short enough to dictate needs a password-authenticated exchange, which the standard library lacks.

A code belongs to the first key that presents it, and not to the first connection. So a newcomer that dies tries again with its folder, and any other is refused. The steward stores nothing:
after Ctrl-C, the roster says which key a second invitation is for. Invitations that are open together could sign under one number, so a steward's commands now lock the folder.

## What refused

1. **From the admission to the listing.** The newcomer is eligible until its witnesses list it as empty. They looked every 10 s.
2. **From its claim to its first manifest.** They withdraw the listing as it starts.
3. **Too many that have not started.** Those count toward half of the roster, and are drawn as witnesses of the next.

Faster listing would only shorten the first gap. Starting the node before its admission would too. Counting a member from its first contact would make coverage depend on who is heard.

But the planner already has a proof. A moment before it takes the step, its searches are complete without the newcomer, since half of the members showed no later roster, and the newcomer cannot write until most have.
Learning the step does not make that false. So the planner keeps the time of those beats, and rules the newcomer out as of then, for one lease. It keeps the time of the last listings likewise. `as_of` shows either, so no promise changes.
A `GET` of a record and a search with `after` still ask the newcomer.

The proof fails for a member that wrote under an admission that was dropped. So it is not used once the stewards have changed, a step is known to be dropped, or at a mirror, which does not hear of dropped steps.
There the first gap remains, though witnesses now look at once.
It also remains at a member that was alone until the step. Seed 176 of `TestSeeds` took a founder back to a snapshot from before an admission. It learned the step again, and by its own beat counted as empty a member that had written.

For the third cause, `invite` waits to sign until enough members run. `steward admit` does not wait.

## Measured

`bench/admissions.py`, with all nodes on two cores that also ran builds and tests. Each founder gets ten default searches a second, until 40 s after the last start. No answer was wrong.
"Before" has the invitations, and their waiting, without the remembered proof.

| Case | Refused before | After |
| --- | --- | --- |
| 50 join 5, each starting at once (three runs each, alternately) | 2,036 of 3,917; 1,958 of 3,822; 2,705 of 4,447 | 0 of 3,793; 0 of 4,402; 0 of 4,123 |
| The same, with all 50 invitations open together | | 0 of 3,730 |
| The same, each starting 5 s late | | 0 of 4,793 |
| 1 joins 5, and starts 40 s late | 170 of 3,723 | 0 of 3,754 |
| 1 joins 7, of which one is down | 11 of 2,231 | 0 of 2,274 |
| 30 join 20, each starting 40 s late | | 4,692 of 41,244 at first; then 0 of 38,881 |

Fifty admissions took 41 to 101 s, by what else ran.

**Wrong guesses.** We first had `invite` wait for a read quorum of the newcomer's witnesses, four of six. But each lists only after hearing four *others*, so it takes five. That was the last row's 11%.
Waiting for five made those admissions take 208 s for 138; the other rows were not run again. Where the two silent witnesses have run before and are down, `invite` signs with four, since waiting may never end.
Such a newcomer must start within about 25 s, or searches are refused until it does.
We also expected a member that is down to stretch the second gap to 30 s, as it does the newcomer's first write. It does not: the newcomer publishes its manifest meanwhile.
