# Trial of closings, juries and notice

**Status: a record** of the code of its time.

A tester who wrote none of [these parts](terms.md) tried to break them. No archive was wrongly ruled out, no write was lost, and no deleted record came back. Three faults stopped the writes of running members.

| Fault | State |
| --- | --- |
| [Amid an upgrade from 0.5.0, witnesses closed a running member for good](bugs/an-upgrade-closed-a-running-member.md) | Fixed |
| [Notice moved every ward to the last members to stop](bugs/notice-moved-all-to-the-last.md) | Fixed in part |
| [After a fork, a lift waits for every member](bugs/a-lift-waits-for-all-after-a-fork.md) | Open |

Reading and directed stories found all three. No random seed did, since a seed ends with every member running.

## What held

| Trial | Size |
| --- | --- |
| `seeds.TestAbsences` from 7100000, before the fixes | 500 seeds |
| Its absence and notices, crossed with pairs, clones, forks, packets, offices, home leases, hiding and followers, among 16 to 19. The prelude's budget and its check that the member is ruled out were off | 362 seeds |
| Up to three absences of one member, which returns unheard by gossip and writes. Meanwhile come admissions, forks, removals, resets, skews, one-way cuts, pauses, slow gossip, and reboots and old folders of witnesses | 304 seeds |
| `tidebench nemesis --absences`, 24 real nodes, four of them part-time, with home leases | 2 rounds |
| `nemesis --upgrade-from` 0.5.0 among 14, and `--mirrors` among 14, after both fixes. The second drew no old disk, so the judge left that check unknown | 3 rounds each |
| Stories: a roster that shrinks below juries, ten offices and three servers off, witnesses that restart around a paused ward, clocks wrong by 5 minutes | One each |

The second and third ran between the two fixes, and are not kept as tests. With a juror's bar taken out, the third failed one seed in 33. With the lift's wait for the roster taken out, it failed none of 33:
where all voters are the jury, the juries of two rosters hardly differ. So only the model shows that the wait is needed.

Not tried: cuts between real processes, a queued write at a closed member on real processes, and alliances large enough for a jury to be a sample.

## The model beside the code

The quorums, the bar, the start's bar, the two ways to learn of a closing and the wait for a roster agree. The code differs in these, none of which was seen to matter:

- An assent ages by the monotonic clock alone, so a witness that is suspended amid a lift can count an old one. It is then one of the two faulty witnesses that a closing bears.
- A folder that goes back is blank in the model, and keeps its roster. A real one can hold an earlier closing and an earlier roster.
- A witness that votes before its own check has passed lifts nothing until then.
- The model has no 0.5.0 and no forks, and says nothing of whether a lift ends. Two of the faults lay there.

## Older than these parts

After a joint reboot of 40 simulated members of which 12 stayed off, only 4 of the 28 wrote, with juries or without.
