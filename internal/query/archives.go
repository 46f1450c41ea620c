package query

import "slices"

// Archives says which archives a search covers. It is no part of a Query, since a record
// does not know its archive. The zero value covers all.
type Archives struct {
	Only   []string // if there are any, no others are searched
	Except []string // not searched, even if Only names them too
}

// Has reports whether an archive is searched.
func (a Archives) Has(archive string) bool {
	return (len(a.Only) == 0 || slices.Contains(a.Only, archive)) && !slices.Contains(a.Except, archive)
}
