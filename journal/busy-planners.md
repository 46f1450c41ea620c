# Busy planners, and machines that stall

**Status: current.** It changes the rules of [swing](swing.md#every-rule-and-threshold-as-built) for a planner's backlog and an owner's stall.

## The problem

[At ten billion records](full-size.md#ten-billion-with-mirrors-it-does-not-pass), a planner that got 110 searches a second completed 34 of 1,818, and its archive spoiled everybody else's searches.
Other searches failed while the machines were 38% idle.
