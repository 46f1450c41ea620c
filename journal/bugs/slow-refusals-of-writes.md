# A write's 503 took over 5 s (open)

**Found by** two independent testers who recorded clients' requests under load and faults.

**How it showed.** Six writes took 5.3 to 5.6 s, beside cuts or lost witnesses, and some of those got a 503. Two others got their 503 after 8.6 and 8.7 s; the one that was traced was a `PATCH` with a stale `If-Match`. The manual gives 3 s for witnesses and 5 s for a mirror. Nothing was lost.

**Cause**, by reading. `Node.Write` waits up to 3 s before the store, and `await` starts the 3 s again after it. A failed conditional write waits as a delete does, for an echo that a client has given up.

**No fix has been tried,** and no script repeats it yet. One time limit for both waits would cure the first.
