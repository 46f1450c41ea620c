# The package under a real systemd

**Status: current.**

The unit and the steps in [operating.md](../docs/operating.md#install) had never run. We ran them in Debian 12 with systemd 252, under QEMU with no
network, as an alliance of one at a loopback address: install, make the node, enable, import, `kill -9`, reinstall, back up, restore, accept a loss,
reboot and remove. Peers on other machines, name lookups, TLS for clients, mirrors and arm64 were not tried under the unit.

## Root broke the folder

`sudo tidewater restore` reported success. It left a `data` that only root could open, and the service then restarted every few seconds without end.
`accept-loss` likewise left root's files.

| option | why not |
| --- | --- |
| Give the new files to the folder's owner | Root would walk and change a tree that the service can rearrange under it. |
| Become the owner first | A backup that root made could then not be read, with a puzzling error. |
| Refuse root for every command | `serve` as root on a volume with another owner is usual in containers, and works. |
| **Refuse root for those two, and name the user** | Chosen. The user is the owner of `lock`, who first ran the node, or else of the folder. |

`serve` [refuses root](bugs/serve-as-root.md) only once another user has run the node.

## Confinement

`systemd-analyze verify` had nothing to say. `systemd-analyze security` rated the unit 7.9 of 10, "exposed". Without capabilities, and with the filter
`@system-service`, it is 1.7, and all the steps pass. A filtered call fails with `EPERM` and does not kill, since a later Go may probe for new calls.
We left out `ProcSubset`, as the process metrics read `/proc/stat`.
