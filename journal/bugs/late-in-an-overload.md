# Replies are late in an overload, and at a starved start (open)

**Found by** the designers (K19, K20). A review of the fault tests found that those of time had been weakened (E4 to E7).

**How it shows.** `sim.TestOverload` now offers each plant fixed rates, judges its answers, and runs every plant in CI. No answer was wrong. At four times the passing rate,
`few slow` has about 500 to 750 late replies, and `1000 few slow` had 2,371 at 3b1e79d. `bugs/run late-at-a-starved-start` shows the start.

Three plants lie at the edge, and any change to the product gives them another history:

| late replies | 3b1e79d | aace0fd | d721128 |
| --- | --- | --- | --- |
| `small crowd` | 1 | 5 | 0 |
| `crowd` | 3 | 0 | 3 |
| `few slow, less`, the only form of `few slow` that CI ran at 3b1e79d | 0 | not run | **1** |

So `few slow, less` passed before and is now an expected failure, with a limit of two. We did not find out whether a fix made that likelier.

**Cause.** We traced those four replies at d721128. In `crowd`, each search got its first turn on a core after its deadline and 100 ms had passed. In `few slow, less`,
the planner meant to stop waiting after 518 ms, with a mean lag of 37 ms, and then got no core for 350 ms. Its margin goes by the mean lag, which says little about the longest wait.

**Fix.** None yet. A margin that follows the longest recent wait might cure the second kind. The first needs less work to be let in before it is read.

**Test.** The plants marked `knownBug`. Each must fail, keep its goodput, and stay under its limit of late replies.
