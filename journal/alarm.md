# An alarm owns the deadline

**Status: current.**

## The problem

One goroutine parsed, planned, made the page and wrote it, so a reply was on time only if all that it called was quick. [Seven finds](bugs/nobody-owned-the-deadline.md) each showed one more callee that was not.

## The design

A read with a deadline has a *standby*: a true reply with no records, which takes no lock to make. A timer sends it 50 ms after the deadline, unless the real reply has begun. The handler can only replace it:

| From | The standby is |
| --- | --- |
| The request's arrival | A refusal for the archives that its address and the start of its body name |
| The end of parsing | A refusal that says how many archives have been asked, from a counter that the planner raises |
| The end of the search | The result without its records |

Whichever first takes the connection writes. Without TLS the reply takes it just before its system call, after its permit and the warden. A permit that has ended rings the alarm at once, which replaces `Replaceable` and `OrElse`.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How long to wait | 50 ms. A planner ends 15 ms before the deadline, and a permit 90 ms after it | 30 ms would refuse more partial answers on a busy machine. 90 leaves a late timer no room |
| Under TLS | The first 256 KiB wait above the encryption, and take the connection together | Taking it at the socket: a record that is encrypted has used its number, so it cannot be left out. A connection of our own above TLS: `net/http` would not know the request as secure |
| A permit that ends between the encryption and the socket | The owners are asked to hold the records anew, as for any reply that has begun | Hanging up, which gives no coverage |
| The connection | It is closed | Keeping it: the next request would wait for the same handler |
| A request that is first read after its deadline | It gets the 50 ms from then | Ringing at once would close every connection of a node that wakes, though its handler refuses as quickly |
| Before the reader is let in | No alarm | A coverage names the members |

## A wrong guess

We took it that `net/http` would drop a connection whose reply had failed. But a page under a permit is gathered, so its writes succeed, and a pipelined `DELETE` was then carried out with nobody to tell. The handler now aborts.

## Measuring lateness

`Server-Timing` was taken before the page was made. It is now taken with the first bytes of the body, or by the alarm. A header cannot have the time of its own system call, so `late_replies_total` counts by that.

## What remains

- The timer waits for the collector and for a core, as any goroutine does.
- Under TLS the reply takes the connection before the warden is told, so one that stands still holds some replies for 2 s.
- A refusal is no answer. The slow steps are still slow.
- A search that a node hands to its mirror counts no asks until it returns.
- Its cost in rate has not been measured.
