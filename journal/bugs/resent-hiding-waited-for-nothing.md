# A hiding that was sent again waited for no debt

**Found by** a test of real processes (hunches-9).

**How it showed.** A shore that owed a home lease queued a forwarded hiding. The reply was lost, and the record was edited on shore. The resend was acknowledged, while the original still showed the record.

**Cause.** Each route had to remember that a hiding which it leaves out must still wait. `/import` and `/restrict` did. `/forward` did not for a record that was overtaken.

**Fix.** `commitChosen` takes the ops that were asked for, and makes each hiding that its plan leaves out wait as if it were written. The routes' own code for that is gone.

**Cost.** A hidden row that is kept or in conflict now waits for its readers too.

**Test.** `alonetest.TestNoRouteAcknowledgesADeleteOrAHidingWhileItsNodeOwes`.
