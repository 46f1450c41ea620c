package datafile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// isOuter holds for a member with a value that has no place in a Feature.
func isOuter(m field) bool {
	switch m.name {
	case "bbox", "links", "assets", "collection", "stac_version", "stac_extensions", savedMember:
		return false
	}
	return !isOfEveryFeature(m.name) && m.text != ""
}

func isOfEveryFeature(member string) bool {
	return member == "id" || member == "type" || member == "geometry" || member == "properties"
}

// readOuterMembers makes columns of what an object has beside its properties: a Feature's time and position, and the rest of any other object,
// such as the row of a query. What would change the row's id stays a member: a column of ids, and one whose name is taken.
// So do the crs of GeoJSON and one in text that may not suit the geometry, which checkOwnCRS reads.
func (it *item) readOuterMembers(isFeature bool) {
	if slices.ContainsFunc(it.members, isOuter) {
		it.readOuterTimeAndPlace(isFeature)
	}
	if strings.EqualFold(it.members.get("type").text, "Feature") {
		return
	}
	placed := it.members.get("geometry").text != ""
	it.members = slices.DeleteFunc(it.members, func(m field) bool {
		moves := (isOuter(m) || m.name == "type") && !bearsOnAccess(m.name) && !strings.HasPrefix(m.name, "tidewater:") &&
			!isOneOf(key(m.name), idNames) && it.columns.get(m.name).name == "" &&
			(!isOneOf(m.name, crsNames) || m.json[0] != '{' && (!placed || checkNamedCRS(gjson.Parse(m.json)) == nil))
		if moves {
			it.columns = append(it.columns, m)
		}
		return moves
	})
}

// readOuterTimeAndPlace leaves a time alone if the properties have STAC's times.
func (it *item) readOuterTimeAndPlace(isFeature bool) {
	times, _ := stacTimes(it.columns)
	timed, placed := times != [3]string{}, it.members.get("geometry").text != ""
	if timed && isFeature {
		return
	}
	if own := gjson.Parse(it.members.get("time").json); own.IsObject() && !timed {
		it.readTimeObject(own)
	}
	properties := it.columns
	it.members = slices.DeleteFunc(it.members, func(m field) bool {
		if !isOuter(m) || m.json[0] == '{' || m.json[0] == '[' || bearsOnAccess(m.name) {
			return false
		}
		k := key(m.name)
		named := isOneOf(k, timeNames+" "+endNames+" year month day") || namesZones(m.name)
		ofTime := named || isDate(m.text) && !isBookkeeping(k)
		if isFeature && ofTime && (k == "timestamp" || !named && !saysEnd(m.name)) { // servers stamp what they send
			ofTime = !slices.ContainsFunc(properties, givesTime)
		}
		ofPlace := longitude.heading(m.name).ofAxis || latitude.heading(m.name).ofAxis || isOneOf(k, lonNames+" "+latNames+" "+shapeNames)
		if (!ofTime || timed) && (!ofPlace || placed) {
			return false
		}
		if at := slices.IndexFunc(it.columns, func(f field) bool { return f.name == m.name }); at >= 0 {
			if isFeature || it.columns[at].text == m.text {
				return false
			}
			it.columns[at].name = "properties." + m.name
		}
		it.columns = append(it.columns, m)
		return true
	})
}

func givesTime(f field) bool {
	k := key(f.name)
	return isDate(f.text) && !isBookkeeping(k) || (isOneOf(k, timeNames+" "+yearNames) || hasWord(f.name, "date")) && isTime(f.text)
}

// readTimeObject takes the time of a Feature of JSON-FG or OGC API Records.
func (it *item) readTimeObject(own gjson.Result) {
	set := func(name, text string) {
		if text != "" && it.columns.value(name) == "" {
			it.columns = slices.DeleteFunc(it.columns, func(f field) bool { return f.name == name })
			it.columns = append(it.columns, field{name, text, string(appendString(nil, text))})
		}
	}
	bound := func(text, open, clock string) string {
		if text == "" || text == ".." {
			text = open
		}
		if len(text) == len(time.DateOnly) {
			text += clock
		}
		return text
	}
	if ends := own.Get("interval|@flatten").Array(); len(ends) == 2 {
		set("start_datetime", bound(ends[0].Str, "0001-01-01", "T00:00:00Z"))
		set("end_datetime", bound(ends[1].Str, "9999-12-31", "T23:59:59.999999Z"))
	} else {
		set("datetime", cmp.Or(own.Get("timestamp").Str, own.Get("date").Str))
	}
}

// zoneNotes returns the zone that a collection in JSON gives beside its records, as a table would above its header.
func (im *File) zoneNotes() (said notes) {
	head, _ := im.newPass().text.Peek(headSize) // a failure to read shows in the next pass
	if collection := gjson.ParseBytes(head); collection.IsObject() && collection.Get("features").IsArray() {
		for name, value := range collection.ForEach {
			if namesZones(name.Str) && value.Str != "" {
				said = append(said, "timezone ("+value.Str+")")
			}
		}
	}
	return said
}

// checkWrapper asks about a file of one object, with no id or position, that holds a list of what look like records.
func (l *layout) checkWrapper(s *sample, o *Options) error {
	if s.isTable || len(s.items) != 1 || len(s.items[0].members) > 0 || o.Time != "" || l.id != "" || s.find(latNames+" "+shapeNames, nil) != "" {
		return nil
	}
	for _, f := range s.items[0].columns {
		if path, ok := listOfRecords(gjson.Parse(f.json), 3); ok {
			return fmt.Errorf("the file is one object, whose list %.80q seems to hold the records. Import that list, as from jq '.%.80[1]s'; or name the object's own time with --time", f.name+path)
		}
	}
	return nil
}

func listOfRecords(value gjson.Result, depth int) (path string, found bool) {
	if value.IsArray() {
		return "", value.Get("0").IsObject() && isRecordItself(value.Get("0").Raw)
	}
	if value.IsObject() && depth > 0 {
		for name, member := range value.ForEach {
			if path, ok := listOfRecords(member, depth-1); ok {
				return "." + name.Str + path, true
			}
		}
	}
	return "", false
}
