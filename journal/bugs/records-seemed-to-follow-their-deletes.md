# Five records seemed to arrive after their deletes

**Found by** [the check of the seams](../check-of-the-seams.md), and known as K216.

**How it showed.** Four came 85 to 828 ms late, from planners that were killed just then. In one more, the recorder stood still across the acknowledgement.

**Cause.** Most likely the recorder, which dated unread bytes by the hang-up behind them.

**Evidence.** Seed 9101 was played again with 14 mirrored members on one core, for three rounds, by a recorder that took both dates. The old date was 36 to 628 ms too late for 15 reads, which is the size of the four.
By the time at which the kernel last had data, none of 335 replies that overlapped a delete was late, nor any of 875 in two other runs. The five themselves cannot be dated again.

**Fix.** None in the product. The recorder goes by the kernel's time.

**Test.** `recorder.TestAReplyThatLayUnreadIsNotDatedByItsSendersHangUp`.
