# A client that did not read its reply held up all large writes

**Found by** the independent testers of the HTTP port and of storage (port-6, storage-12).

**How it showed.** After a `PUT` of 4 MB whose client stopped reading, a bulk of 62 MiB and every large write behind it waited, for up to 15 minutes.

**Cause.** A write kept its share of the memory for parsing until its handler returned, and the handler sent the echo at the client's pace.

**Fix.** The share is given back when any reply begins. An echo and an import's reply are charged to the budget for bytes in transit, which cuts a slow client off if others need the room.

**Cost.** None.

**Test.** `api.TestAClientThatDoesNotReadItsEchoHoldsUpNoLargeWrite`.
