# A row that was not loaded did not hide its record

**Found by** the independent tester of chains of clients (chains-8, chains-9, chains-13).

**How it showed.** A row said `own`, and its record stayed public, since the row was bad, was left out by `--append`, or was in a file that was refused.

**Cause.** Only the write of the whole row carried its wish.

**Fix.** Every load ends by giving the stricter values of the rows that it did not write to their records, through `/restrict`.

**Cost.** A wrong file that is refused can hide records whose ids it has.

**Test.** `sourcetest.TestARowThatIsNotLoadedStillHidesItsRecord`.
