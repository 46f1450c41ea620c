# An undo published a row with no id that its sync had hidden

**Found by** the independent tester of an office's daily work (desk-5).

**How it showed.** A sync edited and hid a row. Its undo added the public version beside the hidden one.

**Cause.** A saved copy was never compared with its source's hidden records.

**Fix.** A record that it adds takes the own values of a hidden one that has its time and differs in one value. A refusal would hold up the whole undo.

**Cost.** An undo reads the source's hidden records. A row whose time, or two of whose values, changed as it was hidden still comes back public.

**Test.** `sourcetest.TestAnUndoPublishesNoRowThatWasEditedAndHidden`, and `TestKnownUndoThatPublishesARewrittenRow` for what is left.
