# A write was refused as overtaken, though it was sent after the other's reply

**Found by** us, when `api.TestWritesSentAfterEachOthersRepliesAreNeverRefused` failed once on busy cores.

**How it showed.** On a kept connection under TLS, a write got a 503 although no other was under way.

**Cause.** While it serves a request, `net/http` reads on, to see the client leave. If the handler lost its core just after sending its reply, that read took the next request.
A head that lies in a buffer may have come with the request before it, so it was dated from then, and other writes had finished since.

**Fix.** Once a request is whole and its reply has begun, further bytes stay in the socket until the server turns to them. They are then dated like any others.

**Cost.** None. Our first guess was the kernel's coarse clock; holding the handler showed the cause at once.

**Test.** `api.TestAWriteIsNotDatedByTheRequestBeforeItWhoseHandlerLingers`.
