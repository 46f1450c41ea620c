// Package tree has only tests. They hold the repository to what its documents say of it:
// the order of the folders, the table of packages, the journal's indexes, and the links between pages.
package tree
