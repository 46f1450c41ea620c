# `accept-loss` gave up what the mirror acknowledged after it

**Found by** the independent tester of the operator's tools (tools-2).

**How it showed.** A write and a delete that came 9 s after the command were lost at the node's start.

**Cause.** The request covered every epoch that had begun, however long that went on.

**Fix.** A node that is behind notes the last entry that it lacks. The request covers that, or the node's own last write, and no later entry. No clocks are compared.

**Cost.** A paired node must start once before `accept-loss`, or it asks for the command again.

**Test.** The story `paired-operators-word`, and `recipes.TestAcceptingALossWhileTheMirrorGoesOn`.
