package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/dates"
)

// zonedBy takes the zone that a header names, if any. An offset or UTC beats
// --timezone, but an abbreviation, which may have several meanings, does not.
func (c timeColumn) zonedBy(header string) timeColumn {
	name := dates.ZoneIn(header)
	zone, err := dates.Zone(name)
	switch {
	case name == "" || c.flagged && (err != nil || !isCertainZone(name)):
	case err == nil:
		c.Zone, c.Unzoned, c.zoneName = zone, nil, name
	default:
		c.Zone, c.zoneName = nil, ""
		c.Unzoned = dates.Question(fmt.Sprintf("which zone is %q in the header %.80q? Give it, as in --timezone America/New_York", name, header))
	}
	return c
}

func isCertainZone(name string) bool { return name == "UTC" || strings.ContainsAny(name, "+-/") }

func hasColon(text string) bool { return strings.Contains(text, ":") }

// namesZones holds for a name such as station_timezone, tz_cd or gmt_offset. It goes by whole words, which quartz is not.
func namesZones(name string) bool {
	k, words := key(name), wordsOf(name)
	at := slices.Index(words, "tz")
	return strings.Contains(k, "timezone") || strings.Contains(k, "utcoffset") || strings.Contains(k, "gmtoffset") ||
		isOneOf(k, "tz tzid tzname tzinfo tzoffset tzcd tzcode") || at >= 0 && (at == len(words)-1 || isOneOf(words[at+1], "cd code id name offset abbr abbrev hours database"))
}

// countsHours holds for a column of zones whose numbers are hours. Under timezone_id or count_tz they may be anything.
func countsHours(name string) bool {
	k := key(name)
	return strings.Contains(k, "offset") || strings.HasSuffix(k, "timezone") || strings.HasSuffix(k, "hours") || k == "tz"
}

// readZone also takes a number of hours east of Greenwich, such as 8 or -3.5.
func readZone(text string) (*time.Location, error) {
	if isPlainNumber(text) {
		if hours, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(hours) <= 14 && math.Mod(hours, 0.25) == 0 {
			return time.FixedZone("", int(hours*3600)), nil
		}
	}
	return dates.Zone(text)
}

func isZone(text string) bool {
	_, err := readZone(text)
	return err == nil
}

// zoned returns a column in the zone of a row, unless its header has given one.
func (t *timeLayout) zoned(c *timeColumn, columns fields) dates.Column {
	column := c.Column
	if t.zone == "" || c.zoneName != "" || t.zoneUnseen && columns.value(t.zone) == "" {
		return column
	}
	var err error
	read := dates.Zone
	if t.zoneInHours {
		read = readZone
	}
	if column.Zone, err = read(columns.value(t.zone)); err != nil {
		err = dates.Question(fmt.Sprintf("%s: %v; mend it, or give one --timezone for all rows", t.zone, err))
	}
	column.Unzoned = err
	return column
}

// rivalZones are the boxes in which a North American abbreviation has another meaning.
var rivalZones = []struct {
	name, rival              string
	west, south, east, north float64
}{
	{"CST", "Asia/Shanghai", 73, 3, 135, 54}, {"CST", "Australia/Adelaide", 129, -40, 142, -9}, {"EST", "Australia/Sydney", 137, -45, 160, -9},
	{"AST", "Asia/Riyadh", 34, 12, 60, 38}, {"PST", "Asia/Manila", 116, 4, 127, 22}, {"PST", "Asia/Karachi", 60, 22, 78, 37},
}

// checkZone refuses an abbreviation in a header or a zone column if the row's point lies where it means another zone.
func (t *timeLayout) checkZone(columns fields, geometry string) error {
	name := cmp.Or(t.starts.zoneName, columns.value(t.zone))
	if len(name) != 3 || t.starts.flagged {
		return nil
	}
	for _, z := range rivalZones {
		if !strings.EqualFold(z.name, name) {
			continue
		}
		if x, y := gjson.Get(geometry, "coordinates.0").Num, gjson.Get(geometry, "coordinates.1").Num; z.west <= x && x <= z.east && z.south <= y && y <= z.north {
			return fmt.Errorf("is %s the North American zone, or that of this place? Give it, as in --timezone %s", name, z.rival)
		}
	}
	return nil
}
