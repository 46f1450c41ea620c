# A second read that was cut confirmed a delete

**Found by** the independent tester of `watch` and web addresses.

**How it showed.** A row slipped from the first read of a table, and the later reads were cut between rows before it. A sync deleted its record.

**Cause.** Only the first read was asked whether its missing rows could have been lost with its end.

**Fix.** Each later read is asked too, about the rows that all have lacked.

**Cost.** One more pass over each later read that does not show its end.

**Test.** `TestASecondReadThatIsCutConfirmsNoDelete`.
