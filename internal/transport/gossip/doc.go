// Package gossip spreads manifests, beats and rosters to every member, and
// keeps the view. It is a core without I/O: time and messages go in, and
// messages come out through a [wire.Net].
//
// A message costs far more than its bytes, so each node talks to about six
// neighbours, and sends each one frame a round with all that is new (overlay.go,
// schedule.go). For each origin, a node subscribes to the one neighbour that is
// fewest hops from it. That parent pushes the payload, and the others send a
// notice of a few bytes (origin.go). What is noticed and does not arrive is
// pulled, and the supplier replaces a parent that is late or has failed before
// (pull.go). A new link starts with a notice of everything, and an old one
// repeats them slowly.
//
// Nothing is queued. A link has a bit for each origin that it is owed, and a
// frame is made from the newest state, so news supersedes its predecessor.
//
// Safety rests on three rules, and on nothing about the overlay:
//
//   - Only what the owner signed, authenticated for this node (mac.go), or released from
//     its hash chain enters the view, and an origin's version and beat only move forward.
//   - A version replaces the one before it only when it is whole.
//   - The age of a beat is never underestimated by an honest relay (stamp.go),
//     and the owner's clock bounds it whatever a relay says.
package gossip
