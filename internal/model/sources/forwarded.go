package sources

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A node forwards its changes to another archive in batches, under a source of its own. That archive logs the beginning of
// each. So it can tell which records have been written or deleted since then, and leaves those alone however often, and however
// late, the batch arrives. It also shows which batch was the last, so a sender that has gone back to an older copy is noticed.

// SameSender reports whether two sources are those of one archive's forwards. Such a source is node:ARCHIVE:KEY.
func SameSender(a, b string) bool {
	return strings.HasPrefix(a, "node:") && strings.Count(a, ":") == 2 && strings.HasPrefix(b, a[:strings.LastIndexByte(a, ':')+1])
}

// Batch names one. The zero value comes before the first.
type Batch struct {
	Number uint64 `json:"number"`
	// Name is random, so that two copies of a sender do not make the same batch.
	Name uint64 `json:"name,string"`
}

// Position names an entry in the history of the receiving archive.
type Position struct {
	Epoch   uint64 `json:"epoch,string"`
	Process uint64 `json:"process,string"`
	Seq     uint64 `json:"sequence,string"`
}

// MostLeaving is the length at which a sender cuts Forward.Leaving short.
const MostLeaving = 1000

// Forward is a request of a sender. With no Batch it only asks for the last. With no changes it begins the batch.
// Otherwise it has some of that batch's changes: either Features or Deleted.
type Forward struct {
	Source   string            `json:"source"`
	Batch    Batch             `json:"batch,omitzero"`
	After    Batch             `json:"after,omitzero"` // which must be the last, for Batch to begin
	Features []json.RawMessage `json:"features,omitempty"`
	Deleted  []string          `json:"deleted,omitempty"`
	// Reached is the At of the last reply that acknowledged changes.
	Reached Position `json:"reached,omitzero"`
	// DryRun only asks which of the changes would be refused. Batch is then the last.
	DryRun bool `json:"dry_run,omitzero"`
	// Leaving is read only by 0.5.0, which has no Guard. It lists records whose deletes are still to come. A new Feature may be one of them. With no changes, it asks which are Hidden.
	// Beside Features, a list of MostLeaving stands for all of the source's records, so that a request stays small enough for a poor line.
	Leaving []string `json:"leaving,omitempty"`
}

// Forwarded is the reply. If Last is not the request's Batch, nothing was done.
type Forwarded struct {
	Last Batch `json:"last"`
	// At is a position by which the request's changes were written. Releases before 0.5.0 give none.
	At *Position `json:"at,omitzero"`
	// Lost says that the archive no longer has all that it had at Reached. Nothing was done.
	Lost bool `json:"lost,omitzero"`
	// Overtaken lists the records that were left as they are, since they have been written or deleted after the batch began.
	Overtaken []string   `json:"overtaken,omitempty"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
	// Left lists the records of another source, or of none, that equal one of the Features or are among the Deleted.
	Left []Conflict `json:"left,omitempty"`
	// Hidden lists those of the Leaving that the archive hides by a value of their own.
	Hidden []string `json:"hidden,omitempty"`
	// HeldBack counts the written records that a Guard hides.
	HeldBack int `json:"held_back,omitzero"`
	// Invalid says, by id, why the archive cannot take a record.
	Invalid map[string]string `json:"invalid,omitempty"`
}

func uneditedIn(feature []byte) gjson.Result {
	return gjson.GetBytes(feature, "properties."+gjson.Escape(uneditedMark))
}

// UneditedSince returns a sequence since which a stored record has only been hidden or published, if that was its last write.
func UneditedSince(stored []byte) (seq uint64, ok bool) {
	mark := uneditedIn(stored)
	return mark.Uint(), mark.Exists()
}

// UneditedPatch returns the JSON merge patch that stores such a sequence.
func UneditedPatch(seq uint64) []byte {
	return patchOf(map[string]string{uneditedMark: strconv.FormatUint(seq, 10)})
}

// EditedPatch is the one that removes it.
const EditedPatch = `{"properties":{"` + uneditedMark + `":null}}`
