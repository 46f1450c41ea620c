# `serve` as root left files that the service could not open

**Found by** the developers, who had listed it as a limit (K26).

**How it showed.** After `sudo tidewater serve` on the service's folder, the service failed at every start.

**Cause.** `serve` did not refuse root, since root is usual in a container, on a volume with another owner.

**Fix.** It refuses root if another user has run the node in that folder, which the owner of `lock` shows. Before any start it goes by the owner of the key, so root still runs a node that root has made on another user's volume.

**Cost.** A folder that passes from a user to root needs `chown` first, or a container that runs as that user.

**Test.** `TestRootDoesNotRepairAnotherUsersNode` and `TestRootIsFirstToRunANodeOnlyIfItMadeThatNode`, which need root.
