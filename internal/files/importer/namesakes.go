package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/idtable"
	"tidewater/internal/model/sources"
)

// namesakes settles the ids of rows that differ only in their collection. In a new source the first row gets the bare id, and the
// others COLLECTION:ID. From then on each keeps the record that it has, wherever it stands in the file and whatever its neighbours do.
type namesakes struct {
	stored *idtable.Table
	prefix string
	idAt   int // the place of the ids among a table's columns
	// keys has the ids that rows spell out with a colon, and the collections that could own each stored id.
	keys idtable.Table
	// anyQualified is set if the source has a row's record as COLLECTION:ID.
	anyQualified bool
	// contests are by the stored ids that rows of several collections could own.
	contests map[string]*contest
	err      error
}

type contest struct {
	// meaning is that of the stored record. Its owner is the collection that it names, or else that of a row which says the same.
	meaning xxh3.Uint128
	owner   string
	// bad is the first bad row that could own it.
	badLine       int
	badCollection string
}

func qualifiedID(f *datafile.Feature) string { return f.Collection + ":" + f.Given }

func spelledKey(id string) string { return "\xfd" + id }

// note is shown each row in a first reading.
func (n *namesakes) note(r *datafile.Row, f *datafile.Feature) {
	add := func(key string) uint64 {
		before, err := n.keys.Add(key, 1, 1)
		n.err = cmp.Or(n.err, err)
		return before
	}
	if strings.Contains(f.Given, ":") {
		add(spelledKey(f.Given))
	}
	switch {
	case f.Err != nil && (f.Given == "" || f.Collection == ""): // a stray delimiter before its id may have shifted that
		for _, cell := range r.Cells[min(n.idAt, len(r.Cells)):min(n.idAt+1+min(n.idAt, 1), len(r.Cells))] {
			if id := n.prefix + cell; n.stored.Has(id) && n.contests[id] == nil {
				n.contests[strings.Clone(id)] = new(contest)
			}
		}
	case f.Given == "" || f.Collection == "":
	case n.stored.Has(qualifiedID(f)):
		n.anyQualified = true
	case n.stored.Has(f.Given) && add(f.Collection+"\xff"+f.Given) == 0 && add(f.Given) > 0:
		n.contests[strings.Clone(f.Given)] = new(contest)
	}
}

// isQualified holds for a row whose record the source has as COLLECTION:ID.
func (n *namesakes) isQualified(f *datafile.Feature) bool {
	return n.stored.Has(qualifiedID(f)) && !n.keys.Has(spelledKey(qualifiedID(f)))
}

// mustYield reports whether a good row must leave its bare id to another. It fails the row if that cannot be told.
func (n *namesakes) mustYield(f *datafile.Feature) bool {
	if n == nil || f.Given == "" || f.Collection == "" {
		return false
	}
	switch c := n.contests[f.Given]; {
	case n.isQualified(f):
		return true
	case c == nil:
	case c.owner != "":
		return c.owner != f.Collection
	case c.badLine > 0 && c.badCollection != f.Collection:
		f.Err = fmt.Errorf("the record with its id may be that of the bad row on line %d, in another collection; mend that one first", c.badLine)
	}
	return false
}

// settleContests finds the owner of each contested record.
func (p *plan) settleContests(ctx context.Context, n *namesakes) error {
	if len(n.contests) == 0 {
		return nil
	}
	err := p.to.fetch(ctx, client.Selection{Whole: true}, slices.Collect(maps.Keys(n.contests)), func(part []sources.Listed) {
		for _, held := range part {
			c, rec := n.contests[held.ID], gjson.ParseBytes(held.Record)
			c.meaning = p.Meaning(rec)
			if p.IsTable { // a Feature's collection is not stored
				c.owner = strings.Clone(rec.Get("properties.collection").Str)
			}
		}
	})
	if err != nil {
		return err
	}
	rows, err := p.read(ctx, func(r *datafile.Row, f *datafile.Feature) {
		switch c := n.contests[f.Given]; {
		case c == nil || f.Collection == "" || n.isQualified(f):
		case f.Err != nil && c.badLine == 0:
			c.badLine, c.badCollection = r.Line, strings.Clone(f.Collection)
		case f.Err == nil && c.owner == "" && p.Meaning(f.Parsed()) == c.meaning:
			c.owner = strings.Clone(f.Collection)
		}
	})
	return cmp.Or(err, rows.Close())
}
