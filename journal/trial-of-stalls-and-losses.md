# A trial of lossless paths, and of Internet links with members down

**Status: a record.** By someone who wrote none of [those changes](stalls-and-losses.md). No answer was wrong. "Before" is 96daadbf.

## Internet links, with members down

`simulate --links profile`, with 1,000 archives, no mirrors but on geostationary lines, and 2,000 searches a second for 3 s. The corpus has 3 million records, and not the manual's 100 million. The worlds were new.

| Good answers a second | World 7101 | 7102 | 7103 |
| --- | --: | --: | --: |
| Nobody down | 1,875 | 1,960 | 1,967 |
| 2% down | 1,645 | **10** | **330** |
| 6% down | **0** | **0** | **0** |

**The target, that no seed collapses, is missed in five runs of six.** We read the causes of one, 7101 with 6% down, where two thirds of the searches first lacked an archive on a geostationary line. Three smaller worlds, of 260 with 8% down, gave two collapses, both before and after:

- **A geostationary node whose mirror is down.** That was [a guess](weak-members.md), and is now seen. One round of its register took over 30 s, and sent 17 KB/s on a line of 31. The node had no lease meanwhile, so its manifest went stale, and every search asked it.
  We did not find why the round was slow.
- **An archive that was down, and stale.** We take it for one that [went together with three of its witnesses](terms.md#what-stands-in-the-way).

## When a clean network turns bad

Nine machines in `simlink`'s three sites exchange 400 replies of 8 KB a second. After 30 clean seconds their lines change. These are the percent of asks answered, over three seeds, before and after.

| The change | First 0.5 s | Next 4 s | Next 15 s |
| --- | --- | --- | --- |
| 0.5% loss everywhere | 100, 99.8 | 100, 100 | 100, 100 |
| 3% | 99.8, 99.8 | 99.7, 99.8 | 99.8, 99.8 |
| 10% at one machine | 99.6, 99.8 | 99.8, 99.8 | 98.9, 99.1 |
| UDP is blocked at one | 91, **76** | 99.8, 99.6 | 100, 100 |
| At all | 74, **0** | 99.5, 98.0 | 100, 100 |
| One uplink falls to 2 Mbit/s, with a buffer of 100 ms | 99.6, 98.9 | 95.8, 95.4 | 95.7, 95.0 |
| With one of 3 s | 99.4, 100 | 90, **84** | 89, **78** |

Three machines behind NAT changed little. A block leaves no gap to see, so the first asks wait as for a stall.

**A deep buffer hides the limit.** 78% means that the machine answers next to nothing. It had found no rate after 55 s, in any seed. Buffers of up to 1 s did about as well as before, and at 1 Mbit/s one of 3 s defeated the earlier code too.
We left the gauge alone, since its tests would not show whether a change did harm.

## Real processes

Sixteen nodes, half of them of 0.5.0 and the rest with one thread, so that they could nap, took 150 searches a second with writes. Seven of the eight became lossless.
With 3% of UDP dropped none stayed so, and 149 a second were good. With UDP blocked 144 were, and then 151. That is one run, over loopback.

## Not tried

Reordering: simulated lines keep their order, and the kernel at hand had no `netem`. By reading, one overtaken datagram is forgiven, and more make a path lossy, which costs only packets.
Warm paths among 250 real hosts, what naps save, and Internet links with mirrors.
