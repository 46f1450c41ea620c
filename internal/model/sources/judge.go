package sources

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Verdict is what an import does with one record.
type Verdict uint8

// The verdicts.
const (
	Added     Verdict = iota // no record has its id
	Replaced                 // it changes a record that it may change
	Adopted                  // an equal record takes its source
	Unchanged                // an equal record has its source already
	Foreign                  // an equal record keeps another source, or none
	Barred                   // it would change a record that it may not
	Kept                     // it would be Replaced or Adopted, but the import wants to know first, or its Rival bars it
)

// SavedHeader carries Intent.Saved. It is no parameter, which a node of 0.6.0 would refuse.
const SavedHeader = "Tidewater-Saved"

// Intent is what an import asks for.
type Intent struct {
	// Replace lets it change records of another source, or of none.
	Replace bool
	// Keep has it change nothing in a stored record but its source, and who may see it.
	Keep bool
	// KeepAll, with Keep, also spares a record that would change its source, whose own value would become laxer, or whose text would come from other columns.
	KeepAll bool
	// Restores says that its rows are an export of their source, which had no records when the import began. Each has its own setting.
	Restores bool
	// Unguarded says that their source held back no new rows when the import began. So its own hidden rows hold back none of the rest.
	Unguarded bool
	// KnowsGuards has Unguarded sent even if it is false. That tells a request from one of the command of 0.5.0.
	KnowsGuards bool
	// Forward says that its rows may be copies of this archive's own records, so it adopts none.
	Forward bool
	// DryRun has it write nothing.
	DryRun bool
	// Since, for a sync, is the Imported.Moment that came before its file was opened. Once it is Overtaken, it has Keep and KeepAll.
	Since string
	// Saved is the Version.Listed of the listing from which a sync has saved the records of its rows.
	// Unsaved is set by the node, and holds for those that have been written since. They have Keep and KeepAll.
	Saved   string
	Unsaved func(id string) bool
	// Rival is set by the node once it is.
	Rival *Rival
}

// Rival is what a node knows of the imports that have overtaken a sync.
type Rival struct {
	// IsSync says that one of them is a sync too, and so has newer rows for the whole source.
	IsSync bool
	// Setting is the source's, which they may have given it.
	Setting Access
	// Gone has those of the request's ids whose records have been deleted, by whomever. Unlike IsSync, it outlasts a restart.
	Gone map[string]property.Audience
}

// Bars reports whether an overtaken sync must not add a record, which a later one may have deleted or would have hidden. A nil Rival bars none.
func (r *Rival) Bars(rec *record.Record) bool {
	if r == nil {
		return false
	}
	_, deleted := r.Gone[rec.ID]
	return r.IsSync || deleted || isLaxer(SettingOf(rec.JSON), r.Setting)
}

// isLaxer reports whether either field of a is laxer than that of b.
func isLaxer(a, b Access) bool { return a.Stricter(b).Parsed() != a.Parsed() }

// Judge compares an imported record with the stored body of its id.
func Judge(stored []byte, rec *record.Record, intent Intent) Verdict {
	if bytes.Equal(stored, rec.JSON) {
		return Unchanged
	}
	if intent.Unsaved != nil && intent.Unsaved(rec.ID) {
		intent.Keep, intent.KeepAll = true, true
	}
	source := Of(stored)
	own := source == rec.Source()
	marks := []string{uneditedMark} // and what an import adds to a row, which tells nothing of another's record
	if !own {
		marks = append([]string{record.SourceProperty, record.TextProperty}, Marks...)
	}
	was, is := served(stored), served(rec.JSON)
	unlinked := is // as an import that made no assets of its columns stored it
	if assets := is.Get("assets"); was.Get("assets").Raw == "{}" && assets.Exists() && assetsRepeatColumns(is) {
		unlinked = gjson.Parse(is.Raw[:assets.Index] + "{}" + is.Raw[assets.Index+len(assets.Raw):])
	}
	isMark := func(name string) bool { return slices.Contains(marks, name) }
	equal := own && sameJSON(was, is, isMark) || !own && sameJSON(was, unlinked, isMark)
	adopts := equal && (intent.Replace || source == "" && !intent.Forward)
	switch {
	case equal && own:
		return Unchanged
	case !own && (adopts || intent.Replace) && intent.Keep && intent.KeepAll:
		return Kept
	case adopts:
		return Adopted
	case equal:
		return Foreign
	case !own && !intent.Replace:
		return Barred
	case !intent.Keep:
		return Replaced
	}
	remade := !intent.KeepAll && repeatsColumns(was) && repeatsColumns(is)
	retyped := func(name string) bool { // an import types a cell by all of its column
		a, b := was.Get("properties."+gjson.Escape(name)), is.Get("properties."+gjson.Escape(name))
		return !intent.KeepAll && a.Type == gjson.Number && b.Type == gjson.String && a.Raw == b.Str
	}
	isFree := func(name string) bool {
		return isMark(name) || IsAccess(name) || remade && (name == "description" || name == record.TextProperty) || retyped(name)
	}
	if !sameJSON(was, unlinked, isFree) || intent.KeepAll && isLaxer(Own(rec.JSON), Own(stored)) ||
		intent.Rival != nil && isLaxer(SettingOf(rec.JSON), SettingOf(stored)) {
		return Kept
	}
	return Replaced
}

// served returns a body as a reader is given it, and an export therefore has it. A stored one may leave out its box.
func served(body []byte) gjson.Result {
	return gjson.ParseBytes(record.AppendItem(nil, body, "", "", ""))
}

// ChangesOnlyAccess reports whether a row changes who may see a stored record and nothing else, or repeats a write that did.
func ChangesOnlyAccess(row, stored []byte) bool {
	return (uneditedIn(stored).Exists() || !maps.Equal(accessIn(row), accessIn(stored))) && sameJSON(served(row), served(stored), IsAccess)
}

// repeatsColumns reports whether a record's description, if it has one, only repeats other properties. An import chooses those by all of a file's rows.
func repeatsColumns(rec gjson.Result) bool {
	properties := rec.Get("properties")
	for rest := properties.Get("description").String(); rest != ""; {
		longest := 0
		for name, value := range properties.ForEach {
			if name.Str != "description" && name.Str != "title" && strings.HasPrefix(rest+"\n\n", strings.TrimSpace(value.String())+"\n\n") {
				longest = max(longest, len(strings.TrimSpace(value.String())))
			}
		}
		if longest == 0 {
			return false
		}
		rest = strings.TrimPrefix(rest[longest:], "\n\n")
	}
	return true
}

// assetsRepeatColumns reports whether each of a record's assets only repeats the property of its name.
func assetsRepeatColumns(rec gjson.Result) bool {
	for name, asset := range rec.Get("assets").ForEach {
		if asset.Get("href").Str != strings.TrimSpace(rec.Get("properties."+gjson.Escape(name.Str)).Str) {
			return false
		}
	}
	return true
}

// Of returns the source of a stored body, or "" if it has none.
func Of(body []byte) string {
	return gjson.GetBytes(body, "properties."+gjson.Escape(record.SourceProperty)).Str
}

// sameJSON compares two records as sameValue does, but for the properties with the ignored names.
func sameJSON(a, b gjson.Result, ignored func(property string) bool) bool {
	as, bs := a.Map(), b.Map()
	ps, qs := as["properties"].Map(), bs["properties"].Map()
	delete(as, "properties")
	delete(bs, "properties")
	for _, properties := range []map[string]gjson.Result{ps, qs} {
		maps.DeleteFunc(properties, func(name string, _ gjson.Result) bool { return ignored(name) })
	}
	return maps.EqualFunc(as, bs, sameValue) && maps.EqualFunc(ps, qs, sameValue)
}

// sameValue ignores the order of members, and how strings are escaped. Numbers must be spelled alike, since a float64 cannot tell long ones apart.
func sameValue(a, b gjson.Result) bool {
	switch {
	case a.Raw == b.Raw:
		return true
	case a.IsObject() && b.IsObject():
		return maps.EqualFunc(a.Map(), b.Map(), sameValue)
	case a.IsArray() && b.IsArray():
		return slices.EqualFunc(a.Array(), b.Array(), sameValue)
	}
	return a.Type == gjson.String && b.Type == gjson.String && a.Str == b.Str
}
