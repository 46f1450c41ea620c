# A hiding stayed behind when a row or its source got another name

**Found by** the independent tester of chains of clients (chains-5, chains-6, chains-10).

**How it showed.** A hidden record was public once its row had moved to another file, had been respelled under `changed_column`, or was appended under another prefix. New rows of a hidden source were public once its folder was renamed.

**Cause.** A move is a delete and an add. Reads of a part skipped the guard against new ids. A setting belongs to a source's name.

**Fix.** A sync notes the hidden records that it deletes in the state folder, and another source that adds one of those ids takes the values. Changed rows that do not account for the table's count lead to a full read before anything is loaded. The guard covers parts with ids. The first load of a source that has another's hidden rows must give a setting, or takes theirs if it has no other rows.

**Cost.** The note lasts 30 days, and serves one state folder and token. Changed rows are judged twice. A first load into an archive with hidden records reads its file once more.

**Test.** `sourcetest.TestHidingFollowsARow`, `hiddentest.TestAppendUnderOtherIDsPublishesNoCopy`, and `check_guards` in `.ci/sources.py`.
