// Package manifest summarises an archive so that a planner can prove, without
// asking, that the archive cannot match a query, or has no match that ranks above some bound.
//
// A [Manifest] is a signed [Head] and a few small parts that every member holds: where and when
// the records are, their tags, and the shapes and roots of the tiers that hold their keys.
// All of it is derived from the store's summaries (package summary), and from those of the writes since.
//
// Only keepers hold the layers of tiers (package tier); other members get proofs from them. Each gossiped version
// adds a small tier, and now and then a fold merges larger ones. An addendum lists the keys that are in none yet.
// A [Beat] renews the owner's word that a version still covers everything.
//
// The owner's side is the [Publisher]. The planner's side is the [Pruner].
//
// Four rules make elimination safe:
//
//   - Whatever is unknown, missing or of another format may match.
//   - A summary widens before a write is applied, and narrows only by a rebuild
//     from a snapshot and every write since.
//   - One elimination uses one version: its newest words and all of its tiers.
//   - One tier has all the words of a record. Only prefixes and ids are left to the tiers below.
package manifest
