// Package manifest summarises an archive so that a planner can prove, without
// asking, that the archive cannot match a query, or has no match that ranks above some bound.
//
// A [Manifest] is a signed [Head] and a few small parts that every member holds: where and when
// the records are, their tags, the newest keys, and the names of the tiers that hold the other keys.
// All of it is derived from the store's summaries (package summary), and from those of the writes since.
//
// A tier is a filter that also stores when each word is used and beside which others, and how old it is in each place. It is
// sliced by key into layers. Only keepers hold the layers; other members get proofs from them.
// Each gossiped version adds a small fresh tier, and now and then a fold replaces those with a folded one.
// A [Beat] renews the owner's word that a version still covers everything.
//
// The owner's side is the [Publisher]. The planner's side is the [Pruner].
//
// Three rules make elimination safe:
//
//   - Whatever is unknown, missing or of another format may match.
//   - A summary widens before a write is applied, and narrows only by a rebuild
//     from a snapshot and every write since.
//   - One elimination uses one version: its newest words and all of its tiers.
package manifest
