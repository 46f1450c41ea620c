# Takeover: one process for each key

**Status: current in part.** This still guards the key of one machine, with [a lease](bugs/clone-and-original.md) added. A mirror takes over by the [register](register.md).

## The problem

Pause a node, start a copy of its folder, and wake the original. In an alliance of two, or under `area` or `anything`, the original acknowledged a delete that the copy never saw.
Under `manifest` it could not, but it still answered its own clients from a stale disk until a witness told it. Both were reproduced on real processes.

## Why messages cannot settle it

With members A and B, A cannot tell B being off from a cut. And B cannot tell a restart of A after a crash from a copy that starts while A is cut off.
If A may write while B is off, and may restart on B's word, both copies run. So either one of those goes, or the starting process must know something that no message tells.

| option | writes with the partner off | own searches while cut off | closes stale answers | other cost |
| --- | --- | --- | --- | --- |
| The partner as sole witness | no | yes | no | A round trip for each write |
| A lease from the witnesses, which a start waits out | no | no | yes | Every restart waits; an idle node renews; the survivors of a large outage stop answering |
| After a pause, hold writes until the partner echoes | yes | yes | no | Blind to a cut. An idle node has one timer of 10 s, and would miss shorter pauses |
| Take a refused connection for a partner that is off | only if its machine is up | yes | no | A firewall that rejects looks the same |
| **Take over only from a process that is known to have ended** | **yes** | **yes** | **yes** | **`vouch` after a crash, on another machine** |

The last is how ZFS imports a pool: freely after an export or on the same host, and otherwise only by force. It adds nothing to a write or a search, and is one rule for every size and pledge.
Its cost falls where an operator is at work already, carrying a folder to another machine.

## What proves an end

A clean stop is noted in the mark, and travels with a copy. A crash leaves only the machine's evidence, and each single kind failed a case that must be automatic or safe:

| evidence alone | fails |
| --- | --- |
| The folder's lock | A folder restored from a copy on the same machine |
| A lock on the key | A container that is made anew has another network namespace |
| The host name | Two processes on one host |
| The roster's address | It moves with a DNS name, which is just how a hung machine is replaced |

So a `Place` has four parts. Within one boot the new process must hold one of the old one's two locks, which is exact. Across boots it must be on the same machine, by host name and machine id.
The parts are 16 bits each, because the claim had one unused number, which earlier builds store and echo unread. Two machines therefore pass for one with a chance of 1 in 65,535.

The mark is not enough. A copy from a clean stop knows nothing of the original's next start, but the witnesses hold that start's claim. So the place rides on the claim, and
a process claims nowhere until a read quorum have shown theirs: a copy that has to wait then stops nobody.
A witness replaces only the claim that it showed. Without that, two processes from one clean stop could both look, and then both claim.

## What remains

This is how it stood at first. [Two members now witness each other, and a copy of a folder is noticed](bugs/unwitnessed-rollback.md), and [the lease was added after all](bugs/clone-and-original.md).

A clone of a whole machine that keeps its host name and machine id reads exactly what a reboot would. Network cards' addresses would tell most clones apart, but change with
containers, docking stations and replaced virtual machines, and each false alarm keeps a node down after a power cut. The earlier fencing by claims stays for such clones.

A node whose machine is gone used to come back from its mirror with no further step. It now needs `vouch`, unless the new machine takes the old one's names.
