# After a divergence, a node copied its mirror's data without end

**Found by** the independent tester of hosted mirrors (hosts-13).

**How it showed.** The operator kept the mirror's side after `accept-loss`. The node copied it, and reopened to copy it again, about 15 times a second.

**Cause.** The witnesses hold the history that `accept-loss` began, so the mirror's copy is behind too.

**Fix.** A machine does not refill from a log that ends where its own does. The node now stays up, and asks for `accept-loss`.

`accept-loss` can also be run on the emptied node, before the copy. The two then go on at one start, and the mirror keeps its `data`.
That failed if the mirror had led: the mark knew nothing of the first loss, so the mirror's entries seemed to outrun the request. Beside a mirror, the mark now takes the era of a loss.

**What is left.** The node still needs that command (`bugs/run hosts-13`). Run after the copy, it also needs an empty `data` at the mirror.
Going on without it would be safe only if the node's side had acknowledged nothing. That side's data is gone by then, and neither the mark nor a witness stores where an era began.

**Test.** `recipes.TestKeepingTheMirrorsSideAfterALoss`, `recipes.TestKeepingTheMirrorsSideAtOneStart`.
