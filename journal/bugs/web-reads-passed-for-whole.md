# A read from the web passed for a whole snapshot

**Found by** the independent testers of the connectors (feeds-6, 7, 8, 9, 20 and 23) and of suspected bugs (suspects-7 and 18). K116, K120 and K121 were known.

**How it showed.** Live records were deleted when a row slipped between two pages, a program died behind nginx, a file was half written, the next page was named in a header, or a redirect lost the password. A source that said it was a part showed as healthy.

**Cause.** Any reply that HTTP had framed counted as whole, and a followed source then skipped the guards of `--sync`. Only the body was searched for paging, and redirects were left to the client's defaults.

**Fix.** Only a closed list or a matching total shows an end. Anything but one such reply is read again until two reads agree, up to three more times, and only what all lack is deleted.
A collection with an unknown member shows no end. Followed sources have every guard, and any doubt makes them fail. `Link` and the totals in headers are read. The password is added for each request to its own server, and a redirect may not change the method.

**Cost.** A delete needs a second download. A table from the web that loses its last rows, or loses some and changes its order, needs `--whole`. A source that really shrinks by a large share waits for its operator.

**What failed.** A second read alone does not help where the cut repeats. Lists were cut at every byte, in twelve forms, and none passed for whole, so K121 was not reproduced.

**Test.** `web_test.go`, `follow_test.go` and `model_test.go` in `sourcetest`, `TestACollectionWithAStrangeMemberDoesNotShowItsEnd` there, and `paging_test.go` in `remote`.
