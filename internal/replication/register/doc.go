// Package register has the witnesses of an archive store its writes. If the archive has two machines, either may lead it and both
// may answer for it. With one, there are only rounds (sole.go).
// journal/register.md has the numbered rules to which the comments refer, and docs/pledges.md what an operator sees.
//
// The first machine is the member's node, and the second its mirror. Each runs a Machine. Each of the member's witnesses
// keeps a Ward. Only witnesses vote.
//
//   - A process wins an epoch by having a quorum promise to refuse all lower ones, and adopts the highest tail that they
//     hold (claim.go).
//   - The leader sends each entry to the other machine, and sealed to the witnesses, while it syncs it (lead.go).
//   - An entry is pending until a quorum have it and no process that lacks it has a lease. It is then shown (round.go).
//   - A process reads only under a lease, and not past a pending entry that another may have shown (lease.go).
//   - A witness that starts abstains until it has caught up (ward.go, merge.go).
//
// State (state.go) says what a machine may do. Package witness pairs the machines, and chooses the witnesses.
//
// The package starts no goroutine, and reaches the clock, the disk and the network only through its Config.
package register
