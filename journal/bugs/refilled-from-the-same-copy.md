# After a divergence, a node copied its mirror's data without end

**Found by** the independent tester of hosted mirrors (hosts-13).

**How it showed.** The operator kept the mirror's side after `accept-loss`. The node copied it, and reopened to copy it again, about 15 times a second.

**Cause.** The witnesses hold the history that `accept-loss` began, so the mirror's copy is behind too.

**Fix.** A machine does not refill from a log that ends where its own does. The node now stays up, and asks for `accept-loss`.

**Cost.** It still needs that command, and the mirror then needs an empty `data`.

**Test.** `recipes.TestKeepingTheMirrorsSideAfterALoss`.
