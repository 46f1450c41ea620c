# `accept-loss` took effect on data that came from the mirror afterwards

**Found by** the independent tester of the operator's tools (ttools-5).

**How it showed.** The operator ran `accept-loss`, was told that node and mirror had diverged, and moved the node's data away. After the refill every earlier token was refused.
With an old mirror the node became ready without five of six acknowledged writes, where the loss of one had been accepted.

**Cause.** `restore` withdrew the request when it replaced the data, and a copy from the mirror did not.

**Fix.** The copy withdraws it before it begins. A request for data that was empty stays, since the mirror can only add to that.

**Cost.** If the copy is then given up, the operator must run the command again.

**Test.** `TestAcceptLossDoesNotCoverDataThatComesFromTheMirror`.
