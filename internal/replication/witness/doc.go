// Package witness shows that a node is the only process with its key, that its disk is current, and what it may hold while it is
// silent. Package register takes the writes to the witnesses. docs/pledges.md and docs/recovery.md have what an operator sees.
//
// Every node has two roles. As an owner it has up to six witnesses, which are other members (package placement). As a witness it
// stores signed statements of other owners, which are its wards. Three statements are stamps (message.go): the claim names the
// one process that may use the owner's key, the progress names its last write, and the header names its newest pledge.
// Under the pledge manifest a witness also stores the latest addendum, which is the owner's manifest as of its last write.
// Every read quorum of an owner's witnesses overlaps every write quorum, and all the rest follows from that.
//
// Begin with state.go, which says whether the node may write, answer or vote. The other files are named by their jobs:
//
//	key_       One process has the key. It reads and votes only under a lease, which a successor waits out. Type HomeLease has a longer one, for its own clients.
//	check_     At each start, a read quorum say whether the disk lacks a write or a pledge.
//	resume     A restart within one boot can show that it has forgotten nothing, and so counts itself for its roster.
//	roster_    Enough members show that the node's roster is current.
//	panel      Type panel has what its own witnesses have echoed, and counts their quorums.
//	pledge_    A write quorum store each pledge before the node relies on it.
//	write_     A node that is not paired admits its own writes, and numbers them.
//	pair_      One that is leaves its log, reads and manifests to the register.
//	owner_     What Witness decides from several of its parts.
//	ward_      Type Wards. A witness syncs what it is told, and lists a silent ward in its own manifest, for package vouching to read.
//	           After a start it abstains, until the ward or a read quorum of its other witnesses have brought it up to date.
//	           It closes a ward that stays away, whose jury then carries the listing on. It gives notice before a clean stop.
//	home_      The files beside the key.
//	data_      Those in the data folder.
//	released_  A mirror that answers without being paired, and the forms of earlier releases.
//
// Type Witness takes the steps of a Tick in order, and decides what needs several parts. Each part is a type that owns its state;
// newWitness shows which others it knows.
//
// The package starts no goroutine and reads no clock: the caller passes in the time and the messages, and calls Tick.
package witness
