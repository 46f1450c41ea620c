# A register for each archive

**Status: current.** Every witnessed write goes through it. [What was built](#what-was-built) comes first, and [sole-machine.md](sole-machine.md) has archives without a mirror. From [The problem](#the-problem) on is the specification as it was written beforehand, in which "today" is 0.3.0.
The code's comments cite its rules. [experiments/register](../experiments/register) checks those rules exhaustively, and the departures that it lists. Only seeds have tested the others.

## What was built

Measured on real processes that shared a busy machine ([the checks](second-machine.md)):

| | |
| --- | --- |
| Either machine is killed, paused, cut off or destroyed | Writes go on after 2.1 to 3.0 s, and deletes after 12.2 to 13.1 s. None of 4,023 searches lacked the archive. The history is linearizable |
| A rolling upgrade from 0.3.0, with lost disks and pauses | Every check holds, and every archive ends paired |
| The median write across three sites | At first 202 to 206 ms, from 288 to 297: the round trip to the farthest witness, because of rule 7's wait for all that answer. [sole-machine.md](sole-machine.md#the-wait-for-all-witnesses) has the cure |

### Departures

| The specification | What was built, and why |
| --- | --- |
| One machine has claims, setups and a holder's lease in the register | Those of its member's key serve. It has only the register's rounds |
| Rule 19's change-over, and the marker | A pledge that is `Paired` turns the register on, once a write quorum have its header. So every later start knows to ask it, by machinery that was already tested |
| Dropping the second machine is a change | It is a *final* setup, which closes the register. So are the pledge `anything`, a reset, `accept-loss` and a witness of 0.3.0 |
| Either machine makes changes | The node makes and signs setups. The mirror can finish one, or [replace its witnesses](bugs/mirror-replaced-no-witness.md), and the first machine cannot be dropped |
| A tail is a signed manifest | It is signed by itself, and its chain covers one epoch. Logs are matched by their runs |
| Rule 9's polls | A leader reads past its pending entries in the first 1.5 s of a lease, and whoever adopts its log waits that out. It costs no message |
| Rule 1 | The first machine's quorums are [wider](bugs/clone-beside-a-liar.md): three of four append and give a holder's lease, and four of five append and claim. The model has the narrower ones |
| Rule 4 | A machine may take part of a tail, within the leader's epoch and setups |
| Rule 21 | The mirror takes over only for a write, an entry in doubt, or an archive that planners cannot judge, after 1.5 s of quiet. The node has odd epochs and the mirror even ones, and the mirror yields |
| Rule 22 | The lead does not go back to a node that [keeps relapsing](bugs/half-dead-machine.md) |
| Rule 14 | A node votes for others while it follows too, since its key's claim is apart from the register |
| The first machine stands in at a merge | Not needed, since the machines never swap places |
| Rule 7 stands in for `vouch` | A copy of the node takes over only once the witnesses list no lease of the original |
| Rules 23 and 24 | [second-machine.md](second-machine.md) has staging and forwarding as built |
| Rule 25 | After a reset, the mirror's word stands in for `vouch` only if its process has had a lease. `vouch` [gives no lease](bugs/vouch-revived-the-mirrors-delete.md) |
| `accept-loss` covers a tick | It covers [an entry that the node has reported](bugs/accept-loss-gave-up-later-writes-of-the-mirror.md) |
| A winner adopts the whole log | It [drops a pending entry that no link carries](bugs/long-delete-stopped-a-pair.md), and [refuses older requests](bugs/no-op-writes-were-not-ordered.md) |
| Formats | Kinds 3 to 6 are one, `entry.Setup`. A ward's record shares `witness-addenda`. `notes` replaces five of the files beside the key. `register/message.go`, `tail.go` and `record.go` have the fields as built |

### What the tests found

`register.TestSeeds` runs the package alone under faults, and the simulation runs it whole. Every story and seed with a mirror is played both paired and unpaired.
`experiments/planted/register.py` takes out parts of rules.

| Found | Cure |
| --- | --- |
| A mirror that took over signed a manifest without what it had been shipped before pairing, so searches ruled those records out | It widens its summary for those too |
| A stray copy of the node fenced its living original | It waits until no lease of the original is listed |
| After a reset, an old mirror vouched for an old node | It must have had a lease |
| Two claims split the votes again and again | Odd and even epochs, and the node's priority |
| A delete forgot whom to wait for when the register closed | It keeps its list |
| A backup that lacked only setups counted as old | The floor stays below trailing setups |
| `accept-loss` never ended after a reset, since the node's own claim outdated it | It covers that claim too |
| `accept-loss` failed if the mirror was dropped at the same start, for want of a key to seal with | The node seals for itself |
| Among three members, a node went stale if a witness stopped as it paired, so nobody could judge that witness | It publishes under its own lease until the register begins. The replies to the first claim can serve as rule 13's poll |
| A clone began the register while its original, which had just paired, still answered | It first waits out the original's own lease |
| Shipping looped without end, and one seed took 82 GB | [A session ends](bugs/shipping-looped.md) if the mirror has more than the node shows |

Some rare seeds [still fail](bugs/paired-seeds.md), none with a wrong answer.

## The problem

With a mirror, either machine down stops writes, a lost machine needs `vouch`, and a write takes three syncs and two round trips in series.
Who may act for an archive is decided by two fences, two leases and two histories. The register is one replicated log in their place. Either machine may lead it, and the witnesses vote on it.

It must weaken nothing. Six witnesses bear two old folders, or one and a liar. Fewer bear one. A mirror's old folder or clone comes on top of that. And no alliance of up to six may need more members up than today.

## Terms

| Term | Meaning |
| --- | --- |
| setup | Who serves an archive: a **first** machine, perhaps a **second**, and up to six witnesses. The first is the node, unless an operator has changed that |
| epoch | A number that one process wins, and leads. It is the incarnation of its manifests and tokens |
| entry | One item of the log, named by the epoch that made it and its sequence |
| tail | How far a log goes: the epoch *in which it was stored*, and its last sequence. Tails are ordered by epoch, then sequence |
| pending, shown | An entry is pending until it is shown, that is applied and acknowledged |
| floor | The sequence up to which both machines have everything, so that witnesses need not |
| abstain, vote | A witness abstains from its start until it has caught up. It answers all along, and says which it does |
| old | A folder that has gone back. It stays so until it has caught up, and its earlier replies have lapsed |

W and R are today's write and read quorums, and H is the fewest witnesses of which every R has one.

| Witnesses | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| W, R, H | 1, 1, 1 | 1, 2, 1 | 2, 2, 2 | 2, 3, 2 | 3, 3, 3 | 4, 4, 3 |

## Rules

1. **Quorums** are of witnesses alone. A reply counts for 3 s from the request that it answers. The first machine has today's quorums, since its own folder holds every write that so few have stored. The second makes up for that folder.

   | To | The first machine needs | The second needs |
   | --- | --- | --- |
   | claim | R replies | W + 1 votes |
   | append | W votes | W + 1 votes |
   | have a lease, or poll | R replies | R votes |
   | have a holder's lease | H votes | It has none |

   A first machine whose `mark` shows its data to be old counts only votes.
2. **Claim.** To lead, also after a restart, a process syncs a promise of a higher epoch to its own folder, and asks the witnesses for the same. A witness promises only a strictly higher epoch, and reports its tail.
3. **Adopt** the highest tail of the quorum and its own folder. Fetch what is lacking, from the other machine or the witnesses. Store it under the new epoch, and append it as any write. A process that cannot fetch it is Behind, and does not win.
4. **Append.** The leader sends entries to the other machine and the witnesses, while it syncs them itself. Each refuses an epoch below its promise, never lowers its tail, and drops entries that differ.
   It gives a receipt once it has synced all above the floor, or for a machine all. With two machines, witnesses get each body, sealed. With one they get none, and the leader's own sync comes first.
5. **Lease.** A process asks each second. A witness notes the lease, and reports its tail. The grant counts once the process's tail is as high, until 3 s after it *asked*, less 1/32 for the clocks' rates.
   It is a *holder's* grant if the asker is the first machine, leads, and the witness has promised nothing higher. With one machine only those count, last 10 s, and are asked for every 4 s.
   Each receipt lists the witness's leases. With two machines, one that starts lists a lease for anyone.
6. A process that **drops** an entry gives up all its grants, and those on their way.
7. **Show** an entry once the leader has synced it, a quorum have given receipts, and each lease in those has run out, or its very *process* has given a receipt. For an adopted log, a lease asked for as the leader of that log's epoch needs no wait.
   As today, an acknowledgement waits up to 250 ms more for the other witnesses that are answering, so that a write which is made while all are up bears a liar in any alliance.
   A first machine shows nothing until every holder's lease of another process has run out. It waits one lease from its win, unless the last claim of its key that the promises show is of a process which it saw end, and which had served its own wait.
8. **Read** only under a lease, at the read's arrival and at its snapshot. Park the read until all that was pending at its arrival is shown or dropped, unless no pending entry could change its answer.
   A leader that has shown its adopted log parks nothing if no other machine can take over. A process takes a notice of what is shown only once its tail has that notice's epoch, or a later one.
9. A leader that has shown its adopted log may instead answer a parked read from what is shown, once a **poll** that began after the read came shows no higher epoch.
10. **A delete** or a 404 also waits, for each process that the receipts list, until that very process says that it has applied the entry and its older searches are over, or 10.1 s have passed since its lease ran out.
    So it does for the holder of rule 7. A process's word covers one delete, and no later one. Today's waits stay: for the leader's own searches, and for 10.1 s after its start.
11. **The floor** rises only over entries that are shown, and that both machines have synced in this epoch. Witnesses then erase them. `purge` waits for the floor.
12. **Manifests** are signed by the leader, with its own key. They widen before an append, and narrow only once it is shown. A beat is a read: it needs the lease, and a version that covers pending entries too.
13. **A witness that starts abstains.** It promises, stores and answers, but gives no receipt, and lists nothing for planners. It catches up in either of two ways. With two machines, neither begins until 3.1 s after its start.
    - A leader polls, after it has seen the witness's nonce, and then appends with that nonce.
    - It *merges*: it takes the highest promise and tail of R other witnesses, abstaining or not. The first machine may stand in for one of them.
14. **One process for each witness.** A member votes only through its node, while that is its archive's first machine and has won its epoch. It must have served rule 7's wait, of 10 s here, and within the last 10 s H of its witnesses,
    abstaining or not, must have reported no higher promise. With each new epoch it abstains again.
15. **A change** of the setup is an entry, and one at a time. From when a process holds it until it knows it to be ended, every quorum is needed in both setups. A claim or a merge goes by the setups of the highest tail that it has heard of.
    Only a machine of both setups may lead meanwhile. A witness that is dropped keeps its record, so that an old folder finds its successors.
16. Once a change is shown, the leader appends its **end**. The manifest names the new witnesses from that entry on, and the old ones until then. So planners need no joint quorums, and released ones stay right.
17. A change that **adds a machine** is shown only with that machine's receipt, and 3.1 s after it was sent. Until then witnesses caught up at once, and their earlier replies must lapse first.
18. Whoever learns that a change is shown, leader or witness, counts **a search by anyone** as on its way for the next 13.1 s, if either setup has two machines.
19. **The change-over** from 0.3.0 is a change between two like setups, of which the old one needs the mirror's receipt too. It waits as in rule 17. A folder gets the [marker](#the-marker) before it stores that entry, and from then on refuses every message of 0.3.0 about the archive.
20. **With no witnesses,** only the first machine leads or reads, and a claim or an append needs the other machine, if there is one. That serves a lone node and the pledge `anything`. A mirror that no steward has admitted is likewise waited for, and does nothing else.

These are for progress and order, and are **not modelled**:

21. A process first asks whether a claim would succeed. Witnesses say no within 2 s of hearing the leader, or 0.3 s if the asker has a parked read or a grant that it cannot count. While anything is pending, the leader sends every 0.1 s.
    A second machine steps down after 2 s without a quorum. While the leader lives, a process that is catching up, or has no link to it, asks for no lease.
22. **The lead goes back** to the first machine as soon as that is level: the second stops admitting writes, shows what it has, and tells the witnesses to say yes. Only then is the member a witness again, and bears as many witnesses off as today.
23. A witness holds at most 64 MiB for an archive, the last MiB for deletes. Then writes get a 503 until the other machine is back, or an operator drops it. A write over 1 MiB is first [staged](#staged-writes) on both machines, and so is one over 64 KiB while both are there.
24. A follower forwards a write with the epoch, and a time on the leader's clock after which it is void. It gives a 503 only when that has passed, so the write cannot undo a later one. A write may wait 15 s, in place of 3.
25. **The roster's steps stay as they are.** A quorum that removals have made impossible is all who remain, if any do. If they may share only one witness with a quorum of the second machine's, each must vote, or the machine is Stranded. Where `unproven` waits today, the machine is Stranded. After a reset the leader begins a new setup with no quorum of the old, and waits 40 s if either has two machines.
    A witness that knows its folder to be old or empty counts toward no quorum, even of replies, unless all that remain have answered.

| To | The leader appends | Then |
| --- | --- | --- |
| add, drop or replace witnesses | One change | Rule 13 catches a new one up. Leases are asked of both sets beforehand, so that none lapses |
| add a mirror | A change, once it is filled | |
| drop the second machine | A change, on the operator's word | The floor rises to the tail |
| replace a mirror | Those two changes | |
| drop the first machine, whose key is lost | A change to the second alone, on the operator's word | The member is no witness until a new node is added, and made first |
| move a machine, or replace a lost one by its saved key | Nothing | It starts as a follower, is filled, and claims. Rule 7 stands in for `vouch` |

## The states of a machine

They are in [register/state.go](../internal/replication/register/state.go), with what each may do.

## What is stored

| Who | Synced before any reply | In memory |
| --- | --- | --- |
| A witness, for each archive | The highest claim, and the highest of the first machine. The tail, which is a signed manifest with its position. The setups in force. The entries above the floor | Its state. For each process, its last lease and the epoch that it led when it asked, for 13.1 s |
| A machine | Its promise, its tail's epoch, the floor and what is shown. The log. Only shown entries reach the buffer or a segment | Its state, grants, receipts, parked reads |

## Formats

Everything is [tagged fields](tagged-formats.md). A number below is the multiple of `wire.Field`. `#` is a Number, `[]` a Blob, `*` may repeat, and `!` is Required.
An **archive** is named by its member's 32-byte key, and so is a witness, since a merged fork can change IDs. A **process** is a random odd 64-bit nonce. Signatures are Ed25519 over a context, the alliance's digest and the bytes named.

### Parts

| Part | Fields |
| --- | --- |
| Setup | 1 `#` number, which is the pledge's. 2 `[]*!` Machine, the first first. 3 `[]*!` witness. 4 `#!` the pledge's kind |
| Machine | 1 `[]!` key. 2 `[]!` X25519 key, for sealing. 3 `#!` stores only (rule 20) |
| Claim | 1 `#!` epoch. 2 `[]!` machine's key. 3 `#!` process. 4 `#` the clock's tick at its start, for `accept-loss`. 5 `[]!` signature over `tidewater claim 1`, the archive and fields 1 to 4 |
| Position | 1 `#!` sequence. 2 `[]!` chain. 3 `#` floor. 4 `#` shown. 5 `[]!` the first 16 bytes of the SHA-256 of the setups in force, the older first. 6 `[]` the chain at the floor |
| Tail | 1 `[]!` the head of a manifest or an addendum, with its Position. Its incarnation is the tail's epoch. 2 `[]*` Setup in force. 3 `[]` the manifest's delta, as today |
| Lease | 1 `#` process, or 0 for anyone. 2 `#` milliseconds since it was asked for. 3 `#` its length in milliseconds. 4 `#` the epoch that the process led, if it parks reads |

An epoch is above every one that its process has heard of, and no lower than the clock's tick, as an incarnation is today. Each claim and each tail is signed, so a liar can withhold them and not invent them. One signature serves a whole round.
The **chain** is 16 bytes: the SHA-256 of the chain before, and of an entry's fields 1 to 6. It binds to the tail whatever entries a merge or a claim fetches.

### Entries

An entry has the same bytes in both machines' logs, and is never rewritten. A witness's copy has field 8 in place of 7.

| Field | |
| --- | --- |
| 1 `#!` epoch, 2 `#!` sequence | Those in which it was made. Every kind takes a sequence |
| 3 `#!` kind | See below |
| 4 `#` process | The leader's. Only in the first entry of an epoch, which makes the runs that tokens name |
| 5 `[]!` Setup | Only in a change or a reset. Witnesses read it |
| 6 `[]` digest | The first 16 bytes of the SHA-256 of field 8, if the setups in force have two machines |
| 7 `[]` body | The store's. The register never reads it |
| 8 `[]` sealed body | |

| Kind | Body |
| --- | --- |
| 1 write | Puts and deletes, with their conditions already decided, and the shelved docs that they kill |
| 2 staged | The SHA-256 and size of a staged file, and the shelved docs that it kills |
| 3 change, 4 end | None |
| 5 reset | None. It is a change that needs no quorum of the old setup, and has no end |
| 6 loss | Whether there are gaps. `accept-loss` adopts the machine's own log, and appends this. Tokens of what was given up fail for good |
| 7 shelving | A step that concerns [shelves](shelves.md). [segment-format.md](segment-format.md#the-log) has each of the store's bodies |
| 12 lapse | The store's |

A witness sees only kinds 3 to 5 and, for any other, the kind 1. So field 3 enters the chain as it sees it. A machine that meets a kind that it does not know stops following, and says so. A leader makes one only once the other machine has announced it.

**Shelves.** A hand-over is appended once both shelves have synced and checked their files. Only the leader commands a shelf, with its Claim, and a shelf refuses a lower epoch than it has synced. It is sent only deletes that are shown.
It drops a file only for a *forget* at or below the floor, and not within 15 s of its last read.

**Sealing.** A machine's X25519 key is HKDF-SHA-256 of its key's seed, with the label `tidewater seal 1`. The key of an epoch is HKDF-SHA-256 of the two machines' shared secret, with the alliance, the archive, the epoch and its process.
Field 8 is AES-256-GCM of the true kind and the body, with the sequence as its nonce. An epoch makes each sequence once, so no nonce repeats, and either machine can make the same bytes again. A machine with only its saved key can open them.
A witness learns the sizes and times of writes. There is no forward secrecy: whoever steals a machine's key can open what witnesses still hold.

### Staged writes

The leader builds a large write's segment as today, and ships it as `data/store/DIGEST.staged`. Its entry is appended only once both machines have synced and checked that file. So large writes need both, unless the setup has one.
A machine keeps a staged file until it is applied, or the leader of its epoch gives it up, or a later epoch's log is shown without it.

### Messages

They have the new `wire.Kind` 6, and go only to machines that offer the register in their [greeting](link-format.md#announcing-support), by the bit 8. Each has 1 `#!` type, 2 `[]!` archive, unless it is the asker's own, 3 `#` the sender's process, 4 `#` a request's number, which its reply repeats, and 5 `#` the sender's roster.
Every request gets a Report, even a refusal. A reply from across a fork counts toward no quorum, as today.

| Type | From | Further fields |
| --- | --- | --- |
| 1 Ask | A machine, or a witness that merges | 6 `#` the length of lease wanted, or 0 for a poll or a merge. 7 `#` the epoch that it leads. 8 `#` it parks reads. 9 `#` would a claim succeed: 1 yes or no, 2 it is urgent. 10 `#` send the Tail and the claims whole |
| 2 Claim | A machine | 6 `[]!` Claim |
| 3 Append | The leader | 6 `[]!` Claim, unless this witness has reported it. 7 `[]!` Tail. 8 `[]*` Entry. 9 `#` the witness's nonce, to catch it up. 10 `[]` the first machine's highest Claim. 11 `#` the leader yields. 12 `#` its clock. 13 `#` the length of lease wanted |
| 4 Fetch | A machine, or a witness that merges | 6 `#` from which sequence. 7 `[]` the chain wanted at the end. 8 `[]` what it has of the manifest |
| 5 Report | A witness, or a machine that stands in | See below |

| Report | |
| --- | --- |
| 6 `#!` state | 1 Voting, 2 Abstaining, 3 Lost. Zero is a refusal |
| 7 `#` promised epoch, 8 `#` that claim's process | A claim is granted if these are the asker's |
| 9 `#` tail's epoch, 10 `#` sequence, 11 `#` floor, 12 `#` shown | A receipt is a Voting report of the leader's tail, with no higher promise |
| 13 `[]*` Claim, 14 `[]` Tail, 15 `[]*` Entry | On request, and always in reply to a Claim: the claims from *before* it, and the Tail. Only what is signed may be adopted, merged, or make a leader step down |
| 16 `[]*` Lease | In a receipt. The newest four, and one for anyone in place of any others |
| 17 `#` milliseconds since its start | Until it votes |
| 18 `#` a claim would succeed | |
| 19 `#` refusal | 1 it lacks earlier entries, 2 it is full, 3 its disk fails, 4 the sender is no machine of the archive |
| 20 `[]*` roster's step | For a machine whose roster is behind, as today |

An unsigned report that keeps a grant from counting only costs that one grant. A new message of 0.3.0's own protocol, **changed**, answers each old one that rule 19 refuses. A released node ignores it and waits. This release then claims in the register's form.

**Between the machines** the link is `tidewater-mirror/4`. It carries Append with plain bodies, Claim for rule 20, Fetch and Report, as above, and today's copying of files for a refill. It adds these:

| Type | Fields |
| --- | --- |
| 6 Stage | 6 `#!` epoch. 7 `[]!` digest. 8 `#` size. 9 `#` offset. 10 `[]` bytes. 11 `#` it is given up. The reply is a Report, once the whole is synced |
| 7 Applied | 6 `#` the sequence applied. 7 `#` the sequence before which none of this process's searches is on its way |
| 8 Forward | 6 `#!` epoch. 7 `#!` when it is void, on the leader's clock, which each Append gives. 8 `[]!` the request, in parts |
| 9 Outcome | 6 `#` status. 7 `[]` token. 8 `[]` reply |

### A witness's record

`data/wards/*.log` is one commit log for all the archives that a member witnesses, so that their writes share a sync. It belongs to that machine: no mirror, refill or backup copies it.
A frame is a run of updates, which are applied in order, and whole or not at all.

| Update | |
| --- | --- |
| 1 `[]!` archive | |
| 2 `[]` Claim, 3 `[]` the first machine's Claim | Each replaces a lower one |
| 4 `#` drop the entries from this sequence on, 5 `[]*` Entry, 6 `[]` Tail | Always in one frame, so that a crash never leaves a lower tail. The Tail's floor drops those up to it |
| 7 `#` Lost | 1 sets it, and 2 clears it |
| 8 `#` rule 18 applies | Set with a change that is shown, and cleared by the first update 13.1 s later. A start counts it from then |
| 9 `#` forget | Its member was removed |

The log is rewritten from memory when over half of it is dead, and within a minute of when a sealed body falls below the floor and no write has come since. Each rewrite has a generation, which `mark` repeats.

### A machine's log

A frame of `data/store/*.log` holds entries and **marks**, so that one sync covers both. A mark has 1 `[]` the Claim promised, 2 `#` the tail's epoch, 3 `#` drop the entries from this sequence on, 4 `#` floor, and 5 `#` shown.
The tail's epoch rises only in the frame that completes the adopted log. A machine that is far behind first takes shown entries, under the epochs that made them. Floor and shown need no sync of their own.
The catalogue has the last mark, the chain and the setups as of its sequence, and the runs: the epoch, process and first sequence of each, and whether it began with a loss. Those replace both `witness.lineage` and `mirror.History`.

### The files beside the key

| File | Holds | Replaces |
| --- | --- | --- |
| `mark`, format 2 | One slot: the highest epoch promised, the last acknowledged entry's epoch, process and sequence, the generation of `data/wards`, and the anchor | `mark`, `behind` |
| `folder` | A state file of tagged fields: the last process, its boot and locks or that it stopped cleanly, whether it owes rule 7's wait, its address, the roster and the count of removals that it last knew while current, the bound of its amnesia, `anything` for good | `original`, `taking-over`, `witness-reset`, `removals`, `amnesia` |
| `request` | What the operator has asked: `vouch`, `accept-loss` or a drop, with the process or tick that it covers, and the inode and birth of this very file | `vouched`, `accept-loss`, `accept-loss.0` |
| `original.0`, `original.1` | Nothing, as today. Only an archive with no witnesses moves them for each write | |

`roster*`, `versions` and a newcomer's `first-alliance` stay as they are. `data/witness-heard`, `data/witness-addenda`, `data/history` and `in-step` go.

### The marker

It is `mark` in format 2, and `data/witness` as a state file of format 3, which holds whatever archives have not changed over. Release 0.3.0 checks both before it touches a folder, and the second in a backup too.
A machine or witness syncs both before its first claim, entry or update in the register's form. So a member cannot be downgraded once *any* archive that it witnesses has changed over.

### In a mixed alliance

- An archive changes over only when both machines and all its witnesses announce the register, and from then on picks only such witnesses. An old folder of any of them is one old folder, whichever release runs it.
- A released planner drops a manifest that the second machine has signed, so it is sent only the node's. Within 29 s it takes the archive for silent, finds no listing as low as its manifest, and asks in every search.
  It asks the mirror while the witnesses hold that pledge's number. So while released members remain, the second machine makes no change. This is from reading the code.
- A member whose own archive has not changed over witnesses by today's claim, lease and `voice`, in place of rule 14.

## Costs, and what surrounds the register

These are calculated, and none is modelled.

**One sync.** A write waits for the leader's log, the other machine's and each witness's, all at once. Nothing else is synced in series. What is shown goes into the next frame. `mark` is written and not synced, as for a witnessed write today,
and is synced within 10 s: no rule rests on it, and it only lets a machine notice sooner that its data is old. An archive with no witnesses still syncs it, and moves its anchor, before each acknowledgement.

**Leases.** Asking all six from both machines would be 12 exchanges a second for each archive. Today there are 7.5. So a process asks only the nearest that make its quorum, three for the holder and four for the other, and asks the rest when one is late or ahead.
An Append asks for the lease too, so a busy leader sends no Ask. That leaves 7 exchanges a second. At the 100 µs of [an exchange](transport.md), 1,000 mirrored archives spend 0.7 cores on them, as they do today. An archive with one machine needs 0.75 a second, for today's 1.5.
An Ask and its Report carry no signature and no key, and are about 100 bytes each on the wire. So an idle node sends about 1 KB/s, as asker and as witness, and a mirror 0.4, of the 10 that an idle member may.
Messages of different archives seldom share a pair of machines, so there is nothing to batch.

**Sealing** takes one X25519 for each epoch, and none for a write. A write costs one pass of AES-GCM and of SHA-256, a few microseconds a kilobyte, and one signature a round where today there are two.
The real cost is the leader's uplink, which sends each body seven times and not once: 70 KB/s at ten records of 1 KB a second. That is why rule 23 stages larger writes, at the price of a round trip.

**Behind NAT.** Witnesses are reached through `wire.Net`, and so through its relays. Either machine may dial the other, and the lower key's connection wins a tie. If neither can, the mirror link runs over a [circuit](link-format.md), as one more TLS stream with its own protocol name.
It then has no further lanes, so a refill goes at the relay's pace. Only a machine that is in the roster can open a circuit. With no link at all the second machine counts as away.

**The second machine as a planner** needs the view, and nothing of a keeper's or a witness's. Those duties stay with the node, and other members cover for it, as when it is down today.

| While | The second machine |
| --- | --- |
| Its node is up | Takes heads, beats and rosters from the node alone, over their link, with the ages that gossip would give. The node has checked the signatures, and the two trust each other, so gossip is not doubled. It buys proofs as any planner does |
| Its node is silent for 2 s | Takes the member's place among its gossip neighbours, to which it keeps idle links, and checks for itself. Its view is good for 29 s, which covers the switch |
| It leads | Signs from the manifest of the adopted tail: the same tiers by digest, which keepers hold already, and what it has written since. It lists no ward. It folds from its own store only if it leads for long |

Each machine keeps its own `versions`, so versions go forward at each, and may differ between them as between any two planners.

## Availability

How many of an archive's witnesses may be off. Where the register differs, today's figure comes before the arrow. The register's are found by running the model, and today's are transcribed from the code.
With both machines up, each figure is that of one machine. [The whole table](../experiments/register/results/availability.md) has every combination.

| Members | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Many |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One machine: reads | 0 | 0 | 1 | 1 | 2 | 2 | 3 | 3 |
| One machine: writes | 0 | 0 | 1 | 1 | 2 | 2 | 2 | 2 |
| One machine, a witness restarts: reads | 0 | 0 | 0 | 1 | 1 | 2 | 2 | 3 → 2 |
| One machine, its machines restart: writes | 0 | 0 | 0 | 1 | 1 | 2 | 2 | 2 |
| One machine, everybody restarts: writes | 0 | 0 | 0 | 1 | 1 | 2 | 2 | 2 |
| Second away: reads | 0 | 0 | 1 | 1 | 2 | 2 | 3 | 3 |
| Second away: writes | no | no → 0 | no → 1 | no → 1 | no → 2 | no → 2 | no → 2 | no → 2 |
| Second away: reads of a write in doubt | 0 | 0 | 1 | 1 | 2 | 2 | 3 → 2 | 3 → 2 |
| Second away, its machines restart: reads | no | 0 | 0 | 1 | 1 | 2 | 2 | 2 |
| Second away, everybody restarts: writes | no | no → 0 | no → 0 | no → 1 | no → 1 | no → 2 | no → 2 | no → 2 |
| First away: reads | no | no | 0 | 0 | 1 | 1 | 2 | 2 |
| First away: writes | no | no | no → 0 | no → 0 | no → 1 | no → 1 | no → 1 | no → 1 |
| First away: reads of a write in doubt | no | no | 0 | 0 | 1 | 1 | 2 → 1 | 2 → 1 |
| First away, its machines restart: reads | no | no | 0 | 0 | 1 | 1 | 2 | 2 |
| First away, everybody restarts: reads | no | no | no | 0 | 0 | 1 | 1 | 1 |
| First away, everybody restarts: writes | no | no | no | no → 0 | no → 0 | no → 1 | no → 1 | no → 1 |

Up to six members nothing falls. From seven on two corners do. A read that a write *in doubt* touches, which is one that was pending when a machine was lost, needs a quorum that can show or drop it: that is the price of reads never going back.
And with three of six off, the restart of a fourth ends the lease, where today it only interrupts it. Writes have stopped in both.

Some waits change too. With two machines a witness votes 3.1 s after its start, where today its receipts hold writes for 3 s and its grants count at once. The node's own lease is then 3 s and not 10.
After a loss of power with one machine, writes wait 10 s in place of 20, and so do reads that a write in doubt touches, which today do not.

| Dead, paused or cut off | Searches | Writes | Deletes |
| --- | --- | --- | --- |
| Nobody | Wait for a pending write that touches them | One round trip and one sync | The same, and rule 10 |
| The follower | Those wait for a poll | Held once, for up to 3 s | Held once, for up to 13.1 s |
| The leader | Those wait 0.3 s and three or four round trips | After 3 s and a few round trips | After 13.1 s and a round trip |

## What was tried, and what the model found

**Machines as voters.** The first design let both machines vote, with quorums of W + 2 that always share two voters, and let a started witness vote at once. It is shorter. But among three to six members a machine away then costs a witness, for reads too.
Six witnesses bear one old folder and not two. And both machines going back, which today's witnesses notice, loses a write. That first model's exhaustive cases were the starting point of this one.

**Today's quorums for both machines,** with abstaining, fail in 13 steps. After a joint restart with the mirror away, the node cannot tell "nothing happened" from "the mirror took over, and one of those witnesses went back".
So either its start needs more than today, or the take-over does. Take-over is new, so it pays: that is all of rule 1.

**Considered on paper.** A claim of R voters counting machines keeps the starts, but not the reads of three and five members, nor a mirror's old folder beside a witness's. Counting the first machine's receipt as a vote for the second fails once it has a clone.
For six witnesses, a take-over by four votes would bear two off and not one. But the node's start with its mirror away would then need five witnesses after a joint restart. With 2% down, 0.6% of take-overs find two off. They still answer, and wait to write.

The rules were wrong, or too vague, in seven places that only the model showed:

| It found | So |
| --- | --- |
| A blank promise still counted after its witness had caught up, and a second one went back | A folder is old until its replies have lapsed. That is so today too, and was never said |
| A delete that shared a round with a change was judged by the new witnesses' receipts, from before they knew of it | The leader counts rule 18's search itself |
| A witness's twin gave the lease, so the original listed no search | The 10.1 s after a start stay, though receipts seemed to make them needless |
| Among three members, a joint restart amid a swap of the machines never ended: each is second in one setup, and no witness had two fellows | The first machine stands in at a merge. That is today's `extent`, which we had meant to drop |
| The mirror began a claim before it was added, or before the change-over, and finished it after, by a promise that its witness had forgotten | The 3.1 s of rule 17 |
| The former holder said that it had no older search, and that was taken to cover the next delete too | Its word is for one delete |
| A node that went back to before its change-over waited for ever | The message *changed* |

One wrong guess: we expected six witnesses to lose a *write* without abstaining. The log holds. It is the mirror's lease, and the planners' listings, that need it.

## Limits

- A clone of the first machine and a liar together break a holder's lease among six, as they do today.
- A clone of a process's memory is unsafe. The two machines trust each other.
- While the second machine leads, its member is off as a witness. Among three members, no other member can then restart until the first is back, as today.
- If every archive of a small alliance is amid a change of its first machine when all restart, none can go first.
