# Witnesses undid the way back to a backup

**Found by** the independent tester of backups and remedies (vaults-3).

**How it showed.** A mirror was down from a backup on, and then the shelves lost their disks. After `restore` and `accept-loss`, every segment was on no shelf.

**Cause.** The witnesses held each entry since the mirror had left. The node fetched them, and with them the merges or the loss that replaced the backup's segments.

**Fix.** A restore marks a store that has shelves. While its log is as the restore left it, and `accept-loss` is pending, it takes no backlog that names new segments. The node closes the register at the backup's last write.

**Cost.** Clients' writes in such a backlog are lost with it, as `accept-loss` says. A node that is started before that command still fetches them.

**Test.** `remedies.TestTheWayBackToABackupPassesOverWhatWitnessesHold`.

Refusing every backlog after `accept-loss` would have been simpler, but loses writes that a node without shelves gets back for free.
