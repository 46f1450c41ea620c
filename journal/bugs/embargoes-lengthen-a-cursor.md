# Ended embargoes make a cursor too long for a URL (open)

**Found by** the independent tester of large alliances (many-1).

**How it showed.** With one ended embargo in each of 30 archives, a cursor of `/changes` had 25 characters an archive. The manual promised at most 12, so that one of 1,000 archives fits in 8 KB.
A node reads URLs of up to 1 MiB, and the commands use `POST`. So it matters to a `GET` through a proxy.

**Cause.** A place has the time of its archive's last ended embargo, in microseconds. Only the full form of a place has room for that, and it takes 12 or 13 more bytes.

**What failed.** Sizes were worked out for the tightest packing of whole dates: two bytes each, with only 16 bits of each maker. These are characters, for 1,000 archives:

| Writes in each | Embargoes in 100 | In all | In all, packed |
| --- | --- | --- | --- |
| 100 | 7,004 | 21,203 | 6,706 |
| 10,000 | 7,003 | 22,536 | 8,040 |
| A million | 8,307 | 23,870 | 9,373 |

So packing does not keep the promise, even if no embargo has a time of day. And 0.4.0 would pass over the packed dates, and send every record whose embargo has ended again.
A time that is rounded down repeats records at every request, and one that is rounded up can skip some.

**What is left to try.** One time for the whole cursor, up to which every archive has given its releases. That changes the protocol.

**Test.** `changes.TestKnownEndedEmbargoesThatMakeACursorTooLongForAURL`, which is expected to fail.
