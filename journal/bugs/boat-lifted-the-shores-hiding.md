# A boat's deletes lifted what the shore had hidden

**Found by** the independent tester of chains of clients (chains-4, chains-7).

**How it showed.** A corrected row with no id came ashore as a new, public record. A boat that replaced all its records ended the shore's setting for its source.

**Cause.** Both were stored only in records, which the boat deletes.

**Fix.** The shore logs the source's setting beside its last batch. The boat asks which of a batch's deleted records the shore hides, and sends those deletes after all writes. A new record that is like a hidden one takes its own values.

**Cost.** The ids of deletes cross the link twice if writes may follow. A neighbour of a hidden record can be hidden too, and is listed. A row that changes in over half of its values is not known again.

**Test.** `sourcetest.TestABoatsEditPublishesNothingThatTheShoreHides` and `TestTheShoresSettingOutlastsABoatsRecords`.

**What failed.** Asking before the batch was saved made all the ids cross in one call. The answers are now saved piece by piece.
