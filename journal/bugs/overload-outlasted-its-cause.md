# An overload of a few slow machines outlasted its cause

**Found by** `.ci/overload large`, and the review of changed fault tests (K194, K234).

**How it showed.** At 96bfe3b, `1000 few slow` still failed searches 5 s after four times its rate had ended. Later code also had about 250 late replies in each second of that overload.
Its four busiest slow nodes gained 700 to 900 pieces of work a second, on 30 ms of CPU each.

**Causes.** We counted what the slow machines spent their CPU on, and their messages by kind. A plant of 256 members, with 32 on one core, showed the same in a tenth of the time.

| What we saw | Why | Now |
| --- | --- | --- |
| A slow planner sent two messages for each search that it refused, and waited for their replies | It asked for the date, which proves that beats are young. A refusal does not use that proof | A search that admission refuses sends nothing |
| Witnessing took half of a slow machine, and 70% of writes still passed | Writes pay for members that say that they are behind. Only a reply in time was heard, and such a member has none | A late reply counts for the price of writes, though not for that of searches |
| A node got several times more asks than it could turn away | Planners went on asking a member that they had given up | While two members are behind, one that keeps leaving a planner's asks unanswered gets one in 3 s, until it replies. Lucky searches and raised deadlines always ask |
| A refusal judged each silent member's manifest | To fill in `stale` | It does so only with `explain` |
| With those changes, `8` refused 5% of its writes at 0.8 times its rate | Bursts kept a price of under 1 alive for 2 s, and writes were then refused at once | A price that can be gone by a write's next try only holds it |

**Measurements.** One run of each, in the plant of 256, at 4,800 searches a second for 11 s and then 960.

| Rules | Late in a second of steady overload | Writes that pass then | Seconds after it until 99% are good |
| --- | --: | --: | --: |
| Refusals send nothing | 11 to 21 | 70% | 8 |
| Late replies count, and members are spared | 0 | 12% | 4 |

The last two rules were not measured apart. Sparing had [gained nothing](../small-overloads.md) when it went by a member's own word, which comes too late.

**Cost.** Far fewer writes pass while slow members are overloaded. A member that is spared counts as asked, and is missing as `timeout`, for up to 3 s after it could have answered.

**Still open.** Some replies are late in the first seconds of such an overload.

**Test.** `planner.TestARefusalForOverloadSendsNothingAndJudgesNoSilentMember`, `planner.TestWritesPayForMembersWhoseRepliesAreAllLate`, `planner.TestASwampedMemberIsLeftToCatchUp` and `admission.TestAWriteWaitsOutAPriceThatCanBeGoneByItsNextTry`.
`sim.TestOverload` now counts late replies in the 9 s after an overload too.
