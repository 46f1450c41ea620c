# One member's huge filter page made sound planners late

**Found by** the independent tester of faulty members (faulty-L4).

**How it showed.** A buggy member padded one page of its filter to 300 MiB. Searches at a sound planner took 3.3 s, and at 40 a second it passed 3.4 GiB.

**Cause.** Nothing bounded a page. A look-up or a proof copied and hashed it for each key, outside the deadline and the memory budget.

**Fix.** A layer with a page of over 64 KiB is never consulted, by a planner or by a keeper. Its owner is asked. An ordinary page has about 100 bytes.

**Cost.** None for sound members. Such a layer is still fetched once and kept, as any layer of up to 1 GiB is: the planner's peak was 706 MiB from that, and searches added nothing.

**Test.** `tier.TestAHugePageIsNotCopiedIntoProofs`.
