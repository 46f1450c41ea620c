# A trial of the bulk import, tokenizer 5 and wider searches

**Status: a record** of the code of its time. The tester wrote none of it. All runs were of real processes, once each, on four cores of a busy machine.

**No record was lost, no archive was falsely ruled out, and no hidden record showed. Seven faults were found and cured, of which one was a delete that reached too far.**

## Found and cured

| Kind | What happened | Cure |
| --- | --- | --- |
| Loss | `delete boat '&nbsp;'` took five records, where 0.5.0 took the one with that reference. It now stands for a space, which is no condition | A listing refuses a reference in `q`. Searches still decode it, so that a pasted title finds itself |
| Wrong | A `next` link by date, followed at a node with no thesaurus, gave a complete and empty page | The cursor's basis has a hash of the synonyms, so that is a 400 |
| Refusal | A new planner called an archive of 0.5.0 `error` for a record that the two read differently | If a check fails, it reads such a record again with the former words |
| Missed record | A thesaurus had only the first reading of its terms: `kish` did not lead to `كيش` by `کیش` | All readings are keys, and are searched for |
| Misread | A thesaurus with semicolons or tabs loaded, if any term had a comma, as only those rows cut there | Refused |
| Misread | Turtle's `@prefix : <#>` lost its `#` | It is kept |
| Regression | `delete --stem=false` was refused as empty | It is taken |

## The upgrade

Four archives of 0.5.0, one with shelves, had 20,000 real captions each, the NOAA incidents, and 22 records with references and second readings. They were upgraded in four steps.
At each, 299 words of the real text and 33 searches aimed at the odd records were asked in two orders. Pages of the latter were compared with what each archive lists, and counts of 13 areas with an end date with those before.

| Searches with an archive missing as `error`, with one archive upgraded | Real words, by date | By relevance | Aimed, by date | By relevance |
| --- | --- | --- | --- | --- |
| A new planner, before the cure | 0 | 3 | 4 | 16 |
| A new planner, at this and every later step | 0 | 0 | 0 | 0 |
| A planner of 0.5.0 | 0 | 2 | 17 | 28 |

Two of those real words met the odd records, and one a real record. In Persian or Arabic text nearly every search by relevance would.
The last row stays. To cure it, an archive would have to rank by the former lengths of its records, which its index no longer has. So the nodes at which people search are upgraded first.

[The tokenizer's page](tokenizer.md#second-readings-version-5) says that old archives give all that they gave. That fails for a search with a squared sign or a reference: `18℃` was `18`, and is now `18 c`, which an old archive lacks until its upgrade.

**The one late search of `.ci/upgrade paired` was no fault of the product.** It went to a process of 0.5.0, 0.6 ms before its SIGKILL. The script noted the death when `ps` showed a zombie, 41 ms later, and the connection broke after 506.
But `ps` shows only the first thread. In four of eight kills of a Go program with 1 GiB, the socket closed 83 to 194 ms after that was a zombie. The script now waits for every thread.
That is the likely cause: a stall of the recorder would look the same in the history.

## What held

| Tried | Result |
| --- | --- |
| 321 imports, beside a command that always compares first: five layouts, ids that repeat or end midway, hidden rows, two sources, pipes, gzip, `--append`, `--replace`, `--sync` | The same messages, exit codes and records |
| 400,000 records with `--bulk`, and a kill of a pair's node, of its mirror, or of a head and a shelf, each started again | Each record once, and a word's count right |
| The pair's node stays away | The import stops after a minute, since the witnesses hold only 64 MiB, and says so |
| The same load interrupted, repeated beside small writes, with hidden rows, or beside a purge | Right counts. No file kept a purged phrase |
| How long an archive then matches any word | It always ended, within 30 s. By the code, the wait for merges is 180 s at most |
| 1,423 random searches with `match`, `stem` and `synonyms` among eight archives, with each page from another node, against the archives' own lists | The same. They ruled out 9,593 archives, and each of 27,234 snippets had a mark |
| Markup and a terminal's escapes in records and terms, on the map and by `search`; hidden records, at a node and its mirror; such searches over archives of 0.5.0 | Text stayed text, and nothing showed. Old archives answer them |
| Six more connection strings and queries of PostgreSQL, `hostaddr` among them, and eight values of `json` | All were read. Two values were bad rows, each by itself |

## What stays

- Snippets are made after the deadline, and their first look at a text has no budget. Pages of 1,000 long records, or 25 of 1 MB, took 0.3 to 0.8 s more, which doubles their time. A page of 25 records of 25 KB took up to 20 ms more.
- A cursor of `/changes` does not know its thesaurus.
- `delete --synonyms` does not print the terms that it adds. `--dry-run` lists the records.

Not tried: a published vocabulary, or another reader of RDF, since none could be installed; `join` with a thesaurus; `watch`; a load under a limit on memory or a full disk; an archive behind NAT; an upgrade of millions of records;
buckets, GeoParquet, the systemd unit and signing in on the map.
