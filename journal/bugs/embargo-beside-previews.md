# Beside previews of 0.3.0, a node stops answering when an embargo ends

**Found by** the independent tester of interrupted commands (cuts-6).

**How it shows.** All other members run 1a33730 or 3b1e79d. Once an embargo ends at the upgraded node, it gives 503 for its records until another is upgraded. Members of 0.3.0 and 0.4.0 do not cause it.

**Cause.** Another machine must confirm the time, and the previews put no date in their frames.

**Closed** with no cure, since no release before 0.5.0 can link to this one any more. Taking the node's own word, as a lone one does, would let one fast clock publish a record.
