# A trial listener lived on in a new process

**Found by** a developer, who read the launcher for causes of tests that fail by chance. No test of a cluster was seen to fail by it.

**How it showed.** While other goroutines started commands, a port that had just been found free was in use.

**Cause.** The launcher listens on a node's ports to see that they are free. A process that is forked at that moment holds the listener until its exec.
Only the launcher's own forks took the lock against that, and a test runs many other commands.

**Fix.** The listener is shut down before it is closed. On Linux that ends it for every process that has a copy.

**Test.** `cluster.TestATrialListenerDoesNotLiveOnInANewProcess`.
