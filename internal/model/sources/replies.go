// Package sources keeps the records of different imports apart. It has the rule for what an
// import may change, and the replies of the requests that import, list and delete by source.
package sources

import "encoding/json"

// Imported says what became of the records of an import.
type Imported struct {
	Added     int `json:"added"`
	Replaced  int `json:"replaced"`
	Unchanged int `json:"unchanged"`
	// HeldBack counts those of the added and replaced records that a Guard hides.
	HeldBack int `json:"held_back"`
	// Of the unchanged records, Adopted took the import's source, and Foreign kept another.
	Adopted   int        `json:"adopted"`
	Foreign   int        `json:"foreign"`
	Conflicts []Conflict `json:"conflicts"`
	// Left names the Foreign ones.
	Left []Conflict `json:"left,omitempty"`
	// Kept has the ids of the records that only Intent.Keep saved from being replaced. It is nil from a node that does not know that.
	Kept []string `json:"kept"`
	// IdleMS is how long before a dry run its first record's source was last imported, if the node knows.
	IdleMS *int64 `json:"idle_ms,omitzero"`
	// Reign is given to a dry run, and beside Overtaken. If it has changed since an earlier one, the node may not know of imports between the two.
	Reign string `json:"reign,omitzero"`
	// Moment is given to a dry run, for Intent.Since.
	Moment string `json:"moment,omitzero"`
	// Overtaken says that an import of the first record's source has begun after Intent.Since, or that the Reign has changed.
	Overtaken bool `json:"overtaken,omitzero"`
}

// Add counts the reply to a later request too.
func (i *Imported) Add(later Imported) {
	i.Added, i.Replaced, i.Unchanged = i.Added+later.Added, i.Replaced+later.Replaced, i.Unchanged+later.Unchanged
	i.Adopted, i.Foreign, i.Conflicts = i.Adopted+later.Adopted, i.Foreign+later.Foreign, append(i.Conflicts, later.Conflicts...)
	i.Left, i.Kept, i.IdleMS = append(i.Left, later.Left...), append(i.Kept, later.Kept...), later.IdleMS
	i.HeldBack += later.HeldBack
	i.Reign, i.Moment, i.Overtaken = later.Reign, later.Moment, i.Overtaken || later.Overtaken
}

// Conflict is a record that was not written, since its id is that of one of another source or of none.
type Conflict struct {
	ID     string `json:"id"`
	Source string `json:"source"` // of the stored record
}

// Listing is one page of the records of a selection, newest first.
type Listing struct {
	Records []Listed `json:"records"`
	Next    string   `json:"next,omitzero"` // empty on the last page
	// Expanded is what the thesaurus added, as in the reply to a search. It is there if synonyms were wanted.
	Expanded json.RawMessage `json:"expanded,omitzero"`
}

// Version is one state of a record.
type Version struct {
	ID   string `json:"id"`
	ETag string `json:"etag,omitzero"`
	// Listed stands for the moment of the listing, by which the node knows a record that has since been written with the same content.
	Listed string `json:"listed,omitzero"`
}

// Listed is a record's version, with enough for a person to know it by.
type Listed struct {
	Version
	Datetime string `json:"datetime,omitzero"`
	Title    string `json:"title,omitzero"`
	// FollowedFrom is the source that the node follows, if its next read would bring the record back after a delete.
	FollowedFrom string `json:"followed_from,omitzero"`
	// Record is the whole Feature, if that was asked for.
	Record json.RawMessage `json:"record,omitzero"`
}

// Deletion says what became of the records that were to be deleted.
type Deletion struct {
	// Deleted includes those that were gone already.
	Deleted int `json:"deleted"`
	// Changed counts those that were kept, since they had been written since.
	Changed int `json:"changed"`
}
