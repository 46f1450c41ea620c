# Rows that were imported under a fast clock lacked their source's embargo

**Found by** the independent tester of the seams between fixes (seams-9).

**How it showed.** A lone node's clock was a year ahead during an import. Once it was right, the earlier rows were hidden again, and the new one stayed public.

**Cause.** A source's setting left out embargoes that the archive's clock had ended.

**Fix.** New rows take the source's latest embargo, ended or not.

**Cost.** They carry a past date until the source is imported with `--embargo-until none`.

**Test.** `sourcetest.TestNewRowsTakeTheirSourcesEmbargoThatHasEnded`.
