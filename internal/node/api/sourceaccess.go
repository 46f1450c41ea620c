package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// The parameters by which an import sets who may see its source.
const visibilityParam, embargoParam = "visibility", "embargo_until"

// restrict gives the rows of an import their visibility and their embargo. Given is what the import sets for their sources.
func restrict(snap *store.Snapshot, rows []store.Op, given sources.Access, restores bool) error {
	if given == (sources.Access{}) && allPublic(snap, rows) {
		return nil
	}
	return settleAccess(snap, rows, func(w sources.Write) []byte {
		if restores {
			w.Source = newSource{}
		}
		return w.Imported(given)
	})
}

// newSource is the sources.Setting of one that has never had a record.
type newSource struct{}

func (newSource) Remembered() sources.Access { return sources.Access{} }
func (newSource) IsNew() bool                { return true }

// restrictForwarded is restrict for another node's records.
func restrictForwarded(snap *store.Snapshot, source string, rows []store.Op) error {
	if allPublic(snap, rows) && snap.LastSetting(source) == (sources.Access{}) {
		return nil
	}
	return settleAccess(snap, rows, sources.Write.Forwarded)
}

// wholeRecords returns a write of records that keep nothing of those that they replace, but for their sources' settings.
func (s *server) wholeRecords(ops []store.Op) batch {
	for i := range ops {
		ops[i].Uncovers = sources.Uncovers
	}
	if !slices.ContainsFunc(ops, func(op store.Op) bool {
		return op.Record.HasMarks || op.Record.Source() != "" || s.namesOwnThumbnail(op)
	}) {
		return batch{ids: idsOf(ops), ops: ops}
	}
	return batch{ids: idsOf(ops), plan: func(snap *store.Snapshot) ([]store.Op, error) {
		if err := s.keepThumbnails(snap, ops); err != nil || allPublic(snap, ops) {
			return ops, err
		}
		if err := settleAccess(snap, ops, sources.Write.Replaced); err != nil {
			return nil, err
		}
		return ops, s.markUnedited(snap, ops)
	}}
}

// allPublic reports whether neither an archive's records nor some rows have ever been restricted.
func allPublic(snap *store.Snapshot, rows []store.Op) bool {
	return !snap.Restricts() && snap.Clock() == 0 && !slices.ContainsFunc(rows, func(op store.Op) bool { return op.Record.HasAccess || op.Record.HasMarks })
}

// settleAccess applies to each row the patch that one of the methods of sources.Write gives for it.
func settleAccess(snap *store.Snapshot, rows []store.Op, patchFor func(sources.Write) []byte) error {
	settings, patches, seen := map[string]*sourceSetting{}, make([][]byte, len(rows)), make([]bool, len(rows))
	var errSetting error
	compare := func(i int, stored []byte) {
		source := rows[i].Record.Source()
		if settings[source] == nil {
			settings[source] = &sourceSetting{snap: snap, source: source}
		}
		patches[i], seen[i] = patchFor(sources.Write{Row: rows[i].Record.JSON, Stored: stored, Source: settings[source]}), true
		errSetting = cmp.Or(errSetting, settings[source].err)
	}
	err := snap.GetAll(rows, compare)
	for i := 0; i < len(rows) && err == nil; i++ {
		if !seen[i] {
			compare(i, nil)
		}
		err = patchRow(&rows[i], patches[i])
	}
	if errSetting != nil {
		return notAcknowledged(errSetting)
	}
	return err
}

func patchRow(row *store.Op, patch []byte) (err error) {
	if patch == nil {
		return nil
	}
	if row.Record, err = parseRewritten(appendPatched(nil, gjson.ParseBytes(row.Record.JSON), gjson.ParseBytes(patch))); err != nil {
		return badRequest("%.200q: %v; nothing was written", row.ID, err)
	}
	return nil
}

// sourceSetting is the sources.Setting of a source in a snapshot, or of none. It searches only when asked, and its answers count only while err is nil.
type sourceSetting struct {
	snap       *store.Snapshot
	source     string
	remembered *sources.Access
	isNew      *bool
	err        error
}

// Remembered has an embargo that has ended too, since that holds again if a fast clock is set right.
// A forwarded source keeps its setting while it has no records, since its sender decides that.
func (s *sourceSetting) Remembered() sources.Access {
	if s.remembered != nil {
		return *s.remembered
	}
	s.remembered = &sources.Access{Visibility: cmp.Or(s.find(sources.VisibilityMark, "= 'own'"), s.find(sources.VisibilityMark, "= 'members'"))}
	for after := record.Time(0); ; {
		later := s.find(sources.EmbargoMark, fmt.Sprintf("> TIMESTAMP('%v')", after))
		until, _ := property.ParseTime(later)
		if until <= after {
			break
		}
		s.remembered.Embargo, after = later, until
	}
	if last := s.snap.LastSetting(s.source); *s.remembered == (sources.Access{}) && last != (sources.Access{}) && s.IsNew() {
		*s.remembered = last
	}
	return *s.remembered
}

// find returns a mark of some hidden record in which it passes a test, or "".
func (s *sourceSetting) find(mark, test string) string {
	if s.source == "" || !s.snap.Restricts() {
		return ""
	}
	var found store.Result
	filter, err := cql2.Text(`"` + mark + `" ` + test)
	if s.err = cmp.Or(s.err, err); s.err == nil {
		s.err = s.snap.SearchHead(&found, query.All(ofSource(s.source), filter), query.Page{Limit: 1}, store.Fetch{Hits: 1, Bytes: record.MaxSize})
	}
	if s.err != nil || len(found.Hits) == 0 {
		return ""
	}
	return gjson.GetBytes(found.Hits[0].Body, "properties."+gjson.Escape(mark)).Str
}

func (s *sourceSetting) IsNew() bool {
	if s.source == "" {
		return false
	}
	if s.isNew == nil {
		var found store.Result
		s.err = cmp.Or(s.err, s.snap.Search(&found, ofSource(s.source), query.Page{Limit: 1}, store.Fetch{}, nil))
		s.isNew = new(len(found.Hits) == 0)
	}
	return *s.isNew
}

func ofSource(source string) *query.Query { return query.AnyTag(record.SourceTerm(source)) }
