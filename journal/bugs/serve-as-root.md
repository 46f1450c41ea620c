# `serve` as root left files that the service could not open

**Found by** the developers, who had listed it as a limit (K26).

**How it showed.** After `sudo tidewater serve` on the service's folder, the service failed at every start.

**Cause.** `serve` did not refuse root, since root is usual in a container, on a volume with another owner.

**Fix.** It refuses root if another user has run the node in that folder, which the owner of `lock` shows. Root may still be the first to run one, which `bugs/run first-start-as-root` shows.

**Cost.** A folder that passes from a user to root needs `chown` first.

**Test.** `TestRootDoesNotRepairAnotherUsersNode`, which needs root.
