# `delete` and `publish` took other records than the same search shows

**Found by** following the manual on real processes, and by reading (words-1, waves-4, user-4, hunches-3, rows-13, K316).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--synonyms` took the matches of the other machine's thesaurus | A listing was passed to the leader unread | Both machines read it, and it is refused unless they add the same terms. So it is with no thesaurus. Its cursor has their hash, and the commands print them |
| `survey NOT 18℃` took the records with `18℃` from shelves of 0.5.0, and `Sentinel-2*` took others at a node of 0.5.0 | A query names the earliest tokenizer that can answer it | A listing by words names the present one, which those shelves refuse. The commands always mention `synonyms`, which that node refuses |
| `--where "Latitude IS NULL"` emptied an archive | An unknown name was only warned of | A property that no record of the archive or source has is refused. Conditions that take over half of an archive need `--delete-many` |
| `publish "NOT nest"` published a row that had just come to tell of a nest | It sent only ids | It sends each record's ETag |
| A record whose date was corrected between two pages stayed, with exit code 0 | Each page has its own snapshot | After several pages the command lists again, and exits with 1 if a match is left |

Testing each listed body at the node was weighed for the second. It stops a wrong delete, but `delete 18℃` would still miss the shelved records and exit with 0.

**Cost.** A job that deletes by a property fails once no record has it. Beside 0.5.0 nothing is deleted by words. A node of 0.6.0 cannot be sent `--synonyms` or `publish` by this command.

**Test.** `command.TestADeleteListsExactlyWhatTheSameSearchShows` draws queries for a pair with shelves. The other cases are beside it in `selection_test.go`. Only the finds' scripts run real builds of 0.5.0.
