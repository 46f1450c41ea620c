// Package tier builds the filters that keepers hold, and makes and checks their proofs. journal/manifest-format.md has the reasons for the format.
//
// An owner's keys are a stack of tiers, the oldest and largest at the bottom. A tier deals its keys into pages by their
// first bits, and is cut by the same bits into layers, one for each slice. All tiers of a stack form one binary Merkle tree: a page's digest
// takes in the node of the tier below that has the same range of keys. So one path proves a key's page in every tier.
//
//	                cap            signed in the head
//	               /   \
//	newest tier:  page  page       each is hashed with the node under it
//	              /  \
//	older tier:  .    .
//	            / \  / \
//	          page ...  page
//
// A word's entry says when the word was used, beside which others, and when last in each square of the map.
// A long list is kept outside the page, under a digest, and is opened only for a search that needs it.
package tier
