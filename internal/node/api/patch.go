package api

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// patch applies a JSON merge patch (RFC 7396).
func (s *server) patch(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, new(bytes.Buffer), record.MaxWritten)
	if err != nil {
		return err
	}
	patch, err := parseObject(body)
	if err != nil {
		return err
	}
	if record.NestsTooDeep(body) {
		return badRequest("the patch nests more than %d deep", record.MaxNesting)
	}
	if err := checkPatchNames(patch); err != nil {
		return err
	}
	patch = droppingOldBoxes(patch)
	id := r.PathValue("id")
	ops := make([]store.Op, 1)
	plan := func(snap *store.Snapshot) (_ []store.Op, err error) {
		if ops[0], err = s.patched(snap, id, patch, precondition(r)); err != nil {
			return nil, err
		}
		return ops, s.markUnedited(snap, ops)
	}
	return s.writeAndEcho(w, r, http.StatusOK, batch{ids: idset.Set{idset.Hash(id)}, plan: plan}, &ops[0])
}

// checkPatchNames refuses a doubled name, and a wish to hide that would not be obeyed. The names that the record has already may stay.
func checkPatchNames(patch gjson.Result) error {
	if err := checkSingle(patch, strings.Clone); err != nil {
		return err
	}
	if err := record.CheckWishes(patch); err != nil {
		return badRequest("%v", err)
	}
	return nil
}

// droppingOldBoxes makes a patch of the geometry remove the record's bbox and the geometry's own, unless it gives them anew.
func droppingOldBoxes(patch gjson.Result) gjson.Result {
	geometry, text := patch.Get("geometry"), patch.Raw
	if !geometry.Exists() {
		return patch
	}
	if geometry.IsObject() && len(membersOf(geometry)) > 0 && !geometry.Get("bbox").Exists() {
		inside := geometry.Index - patch.Index + 1
		text = text[:inside] + `"bbox":null,` + text[inside:]
	}
	if !patch.Get("bbox").Exists() {
		text = `{"bbox":null,` + text[1:]
	}
	return gjson.Parse(text)
}

// patched returns a write of the patched record, on condition that the stored one is still what was patched.
func (s *server) patched(snap *store.Snapshot, id string, patch gjson.Result, wanted store.Condition) (store.Op, error) {
	old, found, err := snap.Get(id)
	if err != nil {
		return store.Op{}, err
	}
	if !found || wanted != nil && !wanted(old) { // the store words the refusal, as for any write
		return store.Op{Kind: store.Delete, ID: id, If: func([]byte) bool { return false }}, nil
	}
	op, err := s.replacement(appendPatched(nil, gjson.ParseBytes(record.Mended(old)), patch), id, parseRewritten)
	if err == nil {
		err = s.keepThumbnail(&op, old)
	}
	if err != nil {
		return op, err
	}
	setting := &sourceSetting{snap: snap, source: op.Record.Source()}
	access, err := sources.Write{Row: op.Record.JSON, Stored: old, Source: setting}.Patched(patch.Get("properties"))
	if err != nil {
		return op, badRequest("%v", err)
	}
	if err := cmp.Or(setting.err, patchRow(&op, access)); err != nil {
		return op, err
	}
	op.If = func(stored []byte) bool { return bytes.Equal(stored, old) }
	return op, checkTimes(op.Record, patch.Get("properties"))
}

// checkTimes refuses a patch that parts a record's datetime from its span by naming only some of the three.
// The record would show one time, and be found under another.
func checkTimes(rec *record.Record, changes gjson.Result) error {
	named := 0
	for _, name := range []string{"datetime", "start_datetime", "end_datetime"} {
		if changes.Get(name).Exists() {
			named++
		}
	}
	if named == 0 || named == 3 || rec.Span.Contains(record.Span{Start: rec.Sort, End: rec.Sort}) {
		return nil
	}
	return badRequest("datetime %v would lie outside start_datetime %v and end_datetime %v, which searches go by: "+
		"patch all three, with null for any that should go", rec.Sort, rec.Span.Start, rec.Span.End)
}

// appendPatched keeps the text of whatever the patch leaves or brings, even
// the nulls of objects inside a list, which evanphx/json-patch would drop.
func appendPatched(b []byte, target, patch gjson.Result) []byte {
	if !patch.IsObject() {
		return append(b, patch.Raw...)
	}
	if !target.IsObject() {
		target = gjson.Result{}
	}
	olds, changes, seen := membersOf(target), membersOf(patch), map[string]bool{}
	b = append(b, '{')
	for _, object := range []gjson.Result{target, patch} {
		for key := range object.ForEach {
			switch change, changed := changes[key.Str]; {
			case seen[key.Str]:
			case !changed:
				b = append(append(appendKey(b, key), olds[key.Str].Raw...), ',')
			case change.Type != gjson.Null:
				b = append(appendPatched(appendKey(b, key), olds[key.Str], change), ',')
			}
			seen[key.Str] = true
		}
	}
	return append(bytes.TrimSuffix(b, []byte(",")), '}')
}

func appendKey(b []byte, key gjson.Result) []byte { return append(append(b, key.Raw...), ':') }

// membersOf takes the last value of a name that repeats, as most clients do.
func membersOf(object gjson.Result) map[string]gjson.Result {
	members := map[string]gjson.Result{}
	for key, value := range object.ForEach {
		members[key.Str] = value
	}
	return members
}
