package datafile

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

// askAboutPlace returns the question about a column such as date_time_jakarta, or nil.
func askAboutPlace(columns ...string) error {
	for _, name := range columns {
		if zone := dates.PlaceIn(wordsOf(name)); zone != "" {
			return dates.Question(fmt.Sprintf("does %.80q name its time zone? Give --timezone %s if so, or else the zone, such as UTC", name, zone))
		}
	}
	return nil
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
	if column.Zone, err = read(dates.WithoutPOSIXOffset(columns.value(t.zone))); err != nil {
		err = dates.Question(fmt.Sprintf("%s: %v; mend it, or give one --timezone for all rows", t.zone, err))
	}
	column.Unzoned = err
	return column
}

// isSurelyZone leaves out what is as likely something else, such as WEST, Z, -5 and A-1.
func isSurelyZone(text string) bool {
	if _, err := dates.Zone(text); err != nil || strings.Contains(text, "/") {
		return err == nil
	}
	name := strings.TrimRight(text, "+-:0123456789")
	if name == "" {
		return len(text) == len("+07:00") && isOneOf(text[3:], ":00 :30 :45")
	}
	return len(name) > 2 && name == strings.ToUpper(name) && isZone(name) && dates.ZoneIn(name) != ""
}

// findUnusedZone looks for a column of zones by its values. Unless that follows the time or is named for it, a time without a zone gets the question.
func (t *timeLayout) findUnusedZone(s *sample) (zone string, question error) {
	isCapitals := func(v string) bool {
		return len(v) > 2 && len(v) < 5 && strings.Trim(v, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == "" && strings.Trim(v, "IVX") != ""
	}
	for _, name := range t.unused(s, func(name string) bool { return len(s.values(name)) > 0 && !hasWord(name, "country nation nationality") }) {
		at := slices.Index(s.names, name)
		beside := at > 0 && slices.Contains(t.columns(), s.names[at-1])
		// Looking up a place is slow, so a few values stand for the column.
		few := sample{items: slices.DeleteFunc(slices.Clone(s.items), func(it item) bool { return it.columns.value(name) == "" })}
		few.items = few.items[:min(len(few.items), 20)]
		switch known := few.share(name, isSurelyZone) > 0.5; {
		case known && (hasWord(name, "zone time") && saysOnly(name, "zone datum", t.start) || beside && hasWord(name, "zone time column")):
			return name, nil
		case question == nil && (known || beside && hasWord(name, "zone time") && s.share(name, isCapitals) > 0.9):
			question = dates.Question(fmt.Sprintf("does %.80q hold the zone of each time? Rename it to timezone if so, or give one --timezone for all rows, such as UTC", name))
		}
	}
	return "", question
}

// zonedByMention takes a zone from a line above the header that says only that the times are in it. Any other mention of a zone
// but UTC is a question, unless such a line names that zone or UTC. So are two such lines that differ.
func (c timeColumn) zonedByMention(n notes) timeColumn {
	forms := noteForms()
	var stated, mentioned []string
	for _, line := range n {
		line = strings.Trim(forms.offset.ReplaceAllString(forms.series.ReplaceAllString(line, "series"), "time UTC$1"), "#\",; \t\r\n")
		if forms.stamp.MatchString(line) { // the zone of one moment, such as that of the download
			continue
		}
		name, said := dates.ZoneIn(line), forms.statement.FindStringSubmatch(line)
		switch known := isZone(name) && (isCertainZone(name) || strings.Contains(line, name)); {
		case known && said != nil && strings.EqualFold(strings.ReplaceAll(said[1], " ", ""), name):
			stated = append(stated, line)
		case forms.local.MatchString(line), known && name != "UTC" && (isCertainZone(name) || isSurelyZone(name)):
			mentioned = append(mentioned, line)
		}
	}
	zone := dates.ZoneIn(cmp.Or(stated...))
	if zone == "UTC" {
		mentioned = nil
	}
	for _, line := range slices.Concat(stated, mentioned) {
		if zone == "" || dates.ZoneIn(line) != zone {
			c.Unzoned = dates.Question(fmt.Sprintf("which zone are the times in, given the line %.80q? Give it, as in --timezone America/New_York", line))
			return c
		}
	}
	return c.zonedBy(cmp.Or(stated...))
}

// checkZone refuses an abbreviation, wherever it stands, if the row's footprint begins where it means another zone.
func (t *timeLayout) checkZone(columns fields, geometry string) error {
	for _, column := range [...]string{"", t.start, t.startClock, t.end, t.endClock} {
		name := dates.FinalLetters(columns.value(column))
		if column == "" && !t.starts.flagged {
			name = cmp.Or(t.starts.zoneName, columns.value(t.zone))
		}
		if len(name) != 3 || dates.IsRival(name, t.zoned(&t.starts, columns).Zone) {
			continue
		}
		if _, offset := time.Unix(0, 0).In(cmp.Or(t.starts.Zone, time.UTC)).Zone(); t.starts.flagged && offset < 0 {
			continue
		}
		place := gjson.Get(geometry, `[coordinates,geometries.0.coordinates]|@flatten:{"deep":true}`)
		x, y := place.Get("0").Num, place.Get("1").Num
		for _, z := range dates.Rivals {
			if strings.EqualFold(z.Abbreviation, name) && z.West <= x && x <= z.East && z.South <= y && y <= z.North {
				return fmt.Errorf("is %s the North American zone, or that of this place? Give it, as in --timezone %s", name, z.Zone)
			}
		}
	}
	return nil
}
