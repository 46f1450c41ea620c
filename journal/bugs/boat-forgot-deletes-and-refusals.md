# A boat forgot its deletes and its refused records

**Found by** a review of the manual (K137).

**How it showed.** After a purge, or 31 days of writes with no link, deletes never reached the shore. A record that was refused once was not sent again.

**Cause.** The store knew nothing of forwarding, and the sender kept only its last batch.

**Fix.** The store's horizon does not pass the place in any `forwarded-to-*` file for age. `purge` first looks for a delete after each such place, and refuses without `--give-up-deletes`. The sender keeps the ids of refused changes, and offers them again as a new batch.

**Cost.** The ids of the gone pile up while a shore is out of reach. Each run exits with 1 while a refusal lasts. A delete that is made while a purge runs can still be erased, and `forward` then stops and says so.

**Test.** `store.TestNoChangeIsForgottenBeforeItIsForwarded`, `sourcetest.TestAPurgeErasesNoDeleteThatIsYetToBeForwarded` and `TestARefusedRecordIsOfferedUntilTheShoreHasIt`.

**Not built:** a purge that keeps just the unsent ids. A list of the gone stays or goes whole, so it would keep earlier ids too.
