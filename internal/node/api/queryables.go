package api

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
)

const (
	schemaType    = "application/schema+json"
	schemaDialect = "https://json-schema.org/draft/2019-09/schema"
	queryablesRel = "http://www.opengis.net/def/rel/ogc/1.0/queryables"
	// maxDescribed is the most properties that the queryables list. The commonest are chosen.
	maxDescribed = 1000
	// leastRounded is the least whole number that GDAL rounds in a column of reals, of which it writes 15 digits.
	leastRounded = "1e15"
)

type object = map[string]any

// coreTypes are the properties that any record may have.
var coreTypes = map[string]property.Type{
	"datetime": property.DateTime, "start_datetime": property.DateTime, "end_datetime": property.DateTime,
	"title": property.String, "description": property.String,
	"keywords": property.String | property.List, "instruments": property.String | property.List,
	record.SourceProperty: property.String, record.TextProperty: property.String | property.List,
}

// described is what is known of the properties of some archives, beside the core ones.
type described struct {
	types   map[string]property.Type
	holders map[string]int
	cut     map[string]property.Census // of the archives whose manifests leave some out
}

// describe returns what manifests say of the properties of the archive that a path names, or else of every archive.
func (s *server) describe(r *http.Request) (*described, error) {
	archive := cmp.Or(r.PathValue("archive"), everyArchive)
	if !s.isCollection(archive) {
		return nil, s.unlisted(r, archive)
	}
	members, err := s.members(r)
	if err != nil {
		return nil, err
	}
	d := &described{types: map[string]property.Type{}, holders: map[string]int{}, cut: map[string]property.Census{}}
	for _, m := range members {
		if archive != m.Archive && archive != everyArchive {
			continue
		}
		census := censusOf(m)
		for _, e := range census.Listed {
			if e.Types&property.Long != 0 && e.MayReach(leastRounded) {
				e.Types |= property.Huge
			}
			d.types[e.Name] |= e.Types
			d.holders[e.Name]++
		}
		if census.More {
			d.cut[m.Archive] = census
		}
	}
	return d, nil
}

// keepCommonest drops the properties beyond maxDescribed.
func (d *described) keepCommonest() {
	names := slices.SortedFunc(maps.Keys(d.types), func(a, b string) int { return cmp.Or(d.holders[b]-d.holders[a], cmp.Compare(a, b)) })
	for _, name := range names[min(len(names), maxDescribed):] {
		delete(d.types, name)
	}
}

// mayOmit reports whether some archive may have a property that its manifest does not list.
func (d *described) mayOmit(name string) bool {
	for _, census := range d.cut {
		if census.MayOmit(name) {
			return true
		}
	}
	return d.holders[name] == 0
}

// askForTheRest adds the properties that manifests leave out, which their archives find by reading every record. It
// reports whether it has them all.
func (s *server) askForTheRest(r *http.Request, held *permit.Lease, d *described) bool {
	req := planner.Request{
		Query: query.All(), Archives: query.Archives{Only: slices.Sorted(maps.Keys(d.cut))}, Aggregate: true,
		Page:     query.Page{Count: true, Groupings: []bucket.Grouping{{Kind: bucket.Names, Limit: bucket.Names.Most()}}},
		Deadline: ask.MaxDeadline, MaxFanout: -1, Memory: s.transit.Open(), HasToken: s.hasToken(r),
	}
	defer req.Memory.Release()
	received := port.ReceiptOf(r)
	result := s.inTurn(r, received, &req, func() planner.Result {
		held.Start(received, &req)
		return held.Search(context.WithoutCancel(r.Context()), req)
	})
	for _, table := range result.Counts.Tables {
		for _, b := range table.Buckets {
			name, t := b.Key.Property()
			if t&property.Long != 0 && d.mayOmit(name) { // its size is not known
				t |= property.Huge
			}
			d.types[name] |= t
		}
	}
	return result.Coverage.Status == coverage.Complete && !bucket.AnyCut(result.Counts.Tables)
}

// queryables describes what a filter can test. It may test any other name too.
func (s *server) queryables(w http.ResponseWriter, r *http.Request) error {
	d, err := s.describe(r)
	if err != nil {
		return err
	}
	d.keepCommonest()
	types := d.types
	maps.Copy(types, coreTypes)
	properties := object{
		"id":         object{"type": "string"},
		"collection": object{"type": "string", "title": "The record's archive"},
		"geometry":   object{"format": "geometry-any", "x-ogc-role": "primary-geometry"},
	}
	for _, name := range slices.Sorted(maps.Keys(types)) {
		t := types[name]
		if properties[name] != nil {
			name = "properties." + name
		}
		properties[name] = schemaOf(t)
	}
	// GDAL would send its conditions on the names in this list of an earlier draft, and test the others itself. Under NOT, the part
	// that it sends can match too few records, and no server can tell that from a whole condition. So the list is empty.
	forGDAL := []object{}
	return s.sendSchema(w, r, object{"title": "Queryables", "properties": properties, "additionalProperties": true, "queryables": forGDAL})
}

// recordSchema describes an archive's records. GDAL makes its columns of this, and otherwise guesses them from the first page.
func (s *server) recordSchema(w *port.Timed, r *http.Request) error {
	w.Hold(s.standby(r, jsonType, refuseAsLate)) // it has no deadline, but its permit may end
	d, err := s.describe(r)
	if err != nil {
		return err
	}
	if len(d.cut) == 0 {
		return s.sendRecordSchema(w, r, d, true)
	}
	held := permit.NewLease(r, s.node, s.transit, s.log)
	defer held.Close()
	whole := s.askForTheRest(r, held, d)
	sendHeld(w, r, held, refuseAsLate, func() { err = s.sendRecordSchema(w, r, d, whole) })
	return err
}

func (s *server) sendRecordSchema(w http.ResponseWriter, r *http.Request, d *described, whole bool) error {
	properties := object{}
	maps.Copy(d.types, coreTypes)
	for name, t := range d.types {
		switch { // GDAL's integers have 32 bits, and it keeps what has no type as text
		case t&property.Member != 0:
		case t&property.Huge != 0, t&property.List != 0 && t&^property.List != property.String:
			properties[name] = object{}
		case t&property.Long != 0:
			properties[name] = schemaOf(t | property.Real)
		default:
			properties[name] = schemaOf(t)
		}
	}
	return s.sendSchema(w, r, object{"title": "Records", "x-complete": whole, "properties": object{
		"type": object{"const": "Feature"}, "id": object{"type": "string"}, "properties": object{"type": "object", "properties": properties},
	}})
}

func (s *server) sendSchema(w http.ResponseWriter, r *http.Request, schema object) error {
	schema["$schema"], schema["$id"], schema["type"] = schemaDialect, baseURL(r)+r.URL.EscapedPath(), "object"
	body, err := json.Marshal(schema)
	if err != nil {
		return err
	}
	w.Header().Add("Vary", "Accept")
	if accept := r.Header.Get("Accept"); strings.Contains(accept, jsonType) && !strings.Contains(accept, schemaType) {
		return s.sendDocument(w, r, jsonType, body) // GDAL takes only what it asked for
	}
	return s.sendDocument(w, r, schemaType, body)
}

const (
	wholeTypes = property.Integer | property.Long | property.Huge
	timeTypes  = property.Date | property.DateTime
)

func isTime(t property.Type) bool { return t != 0 && t&^timeTypes == 0 }

// schemaOf returns the JSON Schema of a property's values.
func schemaOf(t property.Type) object {
	switch t &^= property.Member; {
	case t == property.List:
		return object{"type": "array"}
	case t&property.List != 0:
		return object{"type": "array", "items": schemaOf(t &^ property.List)}
	case t == property.Date:
		return object{"type": "string", "format": "date"}
	case isTime(t):
		return object{"type": "string", "format": "date-time"}
	}
	if t&property.Real != 0 {
		t &^= wholeTypes
	}
	var names []string
	for name, of := range map[string]property.Type{
		"integer": wholeTypes, "number": property.Real, "boolean": property.Flag, "string": property.String | timeTypes, "object": property.Object,
	} {
		if t&of != 0 {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) == 1 {
		return object{"type": names[0]}
	}
	return object{"type": names}
}
