package schema

// Selection is the body of a request that lists records of a node's own archive. One without conditions
// is refused, unless All is set. S is the form in which the sender or the receiver holds a search.
type Selection[S any] struct {
	Source string `json:"source,omitzero"`
	Search S      `json:"search"`
	All    bool   `json:"all,omitzero"`
	// IDsOnly spares the node reading the records.
	IDsOnly bool `json:"ids_only,omitzero"`
	// Whole adds each record itself to the listing.
	Whole bool `json:"whole,omitzero"`
	// Cursor is the Next of the listing before.
	Cursor string `json:"token,omitzero"`
}
