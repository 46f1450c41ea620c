# A load with no tail

**Status: current.** Three billion records load on 36 machines in 599 s, where they took 1,238 at 916b90f9. **The target of 450 s was missed, and so was that of 7 µs a record.**

## The problem

Sixty billion records must be loaded in about 13 minutes of 1,176 cores, which is 15 µs each. [A real load](true-density.md) of a twentieth took 15.8, and its machines were idle for a fifth of the time. Four things stood out:

| Seen | Cure |
| --- | --- |
| Archives without shelves have 11% of the records at 60 billion, and took 36 µs each | Their nodes take finished segments |
| Hosts waited over 200 s for folds | [Shelves make the tiers](making-tiers.md), and the order of a host's work changed |
| A disk filled, and nobody built that piece again. Machines did not keep their measured speed | Hosts pass pieces on |
| Machines that seemed fast got more shelves, and then spoiled every trial | Dealing goes by cores |

## A node takes finished segments

| Option | |
| --- | --- |
| A shelf for every archive | No new code, but 640 more processes, and a call more for each of their asks. It would change what is measured |
| Writing the node's store before it starts | Its witnesses must be running for the other archives' writes, and would then find its log ahead of their mark |
| A route that takes a segment | A node cannot trust an index that a client has made |
| **A folder on the node's disk,** as shelves have | Taken. A segment becomes a staged write with no ops, so the log and its replay are unchanged |

Unlike a head, the node compares the ids with those that it has. A segment that it has whole is dropped, so a stop between the write and the file's removal does no harm.
The fold takes the entries that came with the segment, unless a record has been deleted since. An archive with a mirror is refused, since staging passes a whole file through memory.

**Such a node then cut its segments anew:** six of eight, for 340 s of CPU, in an archive of 32 million. We take the cause to be [that of shelves](shelves-at-size.md#cuts-that-a-load-does-not-need): it works regions out from fewer marks than the load.
Pieces of a load that names its size are now spared. No file says which those are, so a restart ends that. The loads that are measured below had not yet got this cure, or were too small for a cut.

## Passing pieces on

A piece is the same file wherever it is built. Every two seconds or so, a host offers its last waiting piece of each archive to one other host of that archive, with how long it needs for all its work.
The other takes it if it would still be done sooner, and has the room. The giver keeps the piece's name, and takes it back if that host is lost. A piece that has failed goes to any host with room.
We did not let idle hosts ask for work, since at the end all of 570 would poll all their peers.

In a rehearsal of six servers, one was lost and another's disk was made too small. The other shelves built their pieces, and that archive was folded after 72 s.
But the full disk also had an archive without shelves, and all machines waited for it until the limit. Such an archive now counts as not loaded after two minutes with no piece built.

**It trades the searches for the load.** A host that takes a piece must search it too, with the same memory and disk. So a shelf gains at most a quarter, and may lose a third.
The archive would have moved those pieces back during the trials. After a load that names its size, it now evens its shelves out only if one has under a third of the fullest.

**The order** is the archives of 20 shelves or more, then those without shelves, and then the rest by size. The first need minutes for their folds and layers. The second cannot be passed on, and have 5 to 7 times the layers for each record.

A fold that a load has put off is tried again after a second, and not ten. Such a try also no longer doubles the pause that the next one waits for.

## Dealing

The CPU of each process in a real trial bore the old weights out: a member costs about as much as the mean archive's records, and a head a fifth of its own. The fault was in dividing by measured speed.
A host's share now goes by its cores, in the searches' work, the segments and the build alike, and a slow one gets a little less. The heaviest process is dealt first. At 60 billion no host has over 1.13 times the mean, or 1.17 with one disk.

| Bytes a record | Segment | Entries |
| --- | --: | --: |
| Points with serial ids | 145 | 23 |
| Points with random ids | 150 | 27 |
| Images, with serial or random ids | 164, 168 | 20, 31 |
| A roaming ship, with serial or random ids | 159, 163 | 40, 55 |
| A roaming ship with images and random ids | 176 | 53 |

One figure for all, 147 and 20, was why that disk filled. The estimate now goes by each archive's footprints, ids and reach. A host's peak counts the entries of two archives, and not of all.
It still gives every member the room of a keeper, though three in eight keep. That was a fifth too much among 50 archives, and is a twelfth at 60 billion.

| `lay-out` of 60 billion, on three seeds | GB, and at the peak | Core-hours in 50 minutes, with drivers |
| --- | --- | --: |
| 564 servers of 2 cores, 6 of 4 and 3 of 8, with one disk of 23.6 GB | 10,900 and 12,100 | 1,000 |
| 504 of 2 cores and those nine, with a second disk of 7.4 GB | The same | 900 |
| 420 of 2 cores | Refused for two seeds | |

## The builder

Rivals ran at the same time on a busy machine, once or twice each, on one piece of 3.9 million records. Its segment, entries and sketch kept their digests. The generator's frozen fingerprints already cover its JSON, and are those of 916b90f9.

| Change | µs a record |
| --- | --- |
| Huge pages for the builders' heap | 13.6 to 12.9, and 14.6 to 13.6 |
| The generator puts plain points together itself, and only other records are parsed. **No user gains from this** | 13.2 to 11.9 |
| A radix sort of visits | 12.3 to 11.8, with the next row |
| Remembering the cuts of member names from one body to the next | 0.04, by the profile. Not kept |
| Profile-guided compilation | 1 to 3%. Not kept, since the profile would go stale |
| `GOGC=400` | Nothing |

**A bug of ours:** the heap was first grown for that advice in one allocation. Go clears all of one if any part was used before, so two runs of nine spent a minute or two clearing 64 GB. It now grows in steps.

The profile is flat: coding bodies has a quarter, postings with entries a third, the generator a fifth, and rows a twelfth. No function has 4% by itself. Seven µs would need the coder and the inverter to share one look-up of each word.

## Measurements

On a quiet machine of 32 cores, three loads of seed 8317 ran at once, in turns with 916b90f9, three times each. Figures are µs of all processes: the median, and the range. That bug was still in two of the runs with shelves.

| | 916b90f9 | Now | Disk at its peak, for its final size: before, now |
| --- | --- | --- | --- |
| 16 million on two shelves | 24.3 (22.7 to 32.9) | 15.1 (14.6 to 16.1) | 1.36, 1.25 |
| 48 million on three | 22.7 (21.5 to 29.4) | 13.3 (13.2 to 15.9) | 1.29, 1.20 |
| 8 million without shelves | 38.4 (36.3 to 50.2) | 14.8 (13.6 to 15.1) | 1.78, 1.61 |

One archive by itself has all its entries on the disk at once. A host with several has those of the last.

On the 36 machines of two cores, with 50 archives and 3 billion records, each column is one run, and has a seed of its own:

| | 916b90f9 | Before this work | Now | Target |
| --- | --: | --: | --: | --: |
| Seconds until half, 90% and all had built | 864, 1,142, 1,198 | 626, 785, 1,148 | 495, 534, 584 | |
| Until all archives were ready | 1,238 | 1,153 | **599** | 450 |
| µs a record: in `tidebench`; in all | ; 21 | 10.9; 15.8 | **9.9; 11.3** | 7 |
| The peaks on disk, for the final size | | 1.13 | **1.05** | 1.1 |

**Sixty billion, by arithmetic:** a core has 51 million records, for 42 here, so the same shape takes **12 minutes.** Keepers then need one to two minutes for the last layers, which was not measured.

## What stands in the way

- Evenly dealt, that load would take 472 s. A piece takes one core 40 s, so a host's last leaves the other core idle. The archives that come last have two or three shelves, and so few hosts to pass pieces to.
- A node that restarts may cut the pieces that it took, once. A segment would have to say that it is divided.
- An archive with a mirror and no shelves is still sent as NDJSON, and both of its machines merge and fold it. **Ten billion with mirrors, on 342 servers in three sites, had not ended after 23 minutes,** where we had foreseen 9 to 12.
  Nodes and shelves took 14 µs a record, and the machines were idle for a third of the time. We have not found what they waited for.
