# One hidden record made imports need the shelves

**Found by** the reviewer of the design (review-7).

**How it showed.** With both copies of a segment down, a bulk of a new id got 200 and an import 503.

**Cause.** Each batch searched the whole archive for its source's setting.

**Fix.** It searches only the head, which has every hidden record, and only for a row that is new to its source.

**Cost.** None.

**Test.** The end of `hiddentest.TestNothingOfAHiddenOrPurgedRecordIsLeftWhereOthersCanReadIt`.
