package datafile

import (
	"bufio"
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// maxUnitRows allows for loggers, which write a row of units and a row of methods.
const maxUnitRows = 2

// noUnit is what a row of units says of a column that has none.
const noUnit = "- -- n/a na none text string unitless name id #"

var unitForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:%|°.{0,12}|deg(?:rees?)?(?:[ _.]?(?:[cfknsewt]|north|south|east|west|true|celsius))?|` +
		`(?:[kcmµun]?[mglsv]|[hk]?pa|mbar|dbar|mb|ft|feet|met(?:er|re)s?|psu|ppt|ppm|ntu|knots?|kts?|[µum]?mol|sec|unitless|ts|rn|avg|smp)` +
		`(?:\^?-?\d)?(?:[ /.][a-zµ]{1,4}(?:\^?-?\d)?)*|#?yr|mo|dy|hr|mn|hh:?mm(?::?ss)?|\d{1,2}[sdn])$`)
})

// isUnit holds for a known unit, with or without brackets. Brackets alone make none, since catalogues put them around whatever is in doubt.
func isUnit(cell string) bool {
	cell = unbracketed(cell)
	_, isEpoch := dates.ParseEpoch(cell)
	return isEpoch || unitForm().MatchString(cell) || len(cell) <= 32 && dates.ParseFormat(cell) != "" || !isPlainNumber(cell) && isZone(cell)
}

func unbracketed(cell string) string {
	if len(cell) > 2 && (cell[0] == '(' && cell[len(cell)-1] == ')' || cell[0] == '[' && cell[len(cell)-1] == ']') {
		return cell[1 : len(cell)-1]
	}
	return cell
}

// isUnitRow holds for a row in which no cell could be a value of its column. It must also have a unit where a time or
// a coordinate should be, or little but units, or words only where the rows of data have numbers. Other words could be values, unless two
// of the time and the coordinates have units.
func (t *table) isUnitRow(cells []string, data pattern) bool {
	units, overNumbers, placed, worded := 0, 0, 0, false
	for i, cell := range cells {
		name, plain := key(t.names[i]), strings.ToLower(unbracketed(cell))
		places := isOneOf(name, timeNames+" "+lonNames+" "+latNames)
		switch kind := kindOf(cell); {
		case cell == "" || isOneOf(plain, noUnit) && !isUnit(cell):
		case isUnit(cell) || places && dates.ZoneIn(cell) != "" && kind == textCell && !allDigits(cell[:1]):
			if units++; places {
				placed++
			}
		case cell == "1" || cell == "0.001": // CF's units for a ratio and for salinity
		case kind == numberCell || kind == dateCell || isTime(cell) || places && dates.Undated(plain):
			return false
		case !places && data[i] == textCell && !dates.IsClock(cell) && plain == strings.ToLower(cell) && !strings.Contains(name, "time"),
			isOneOf(name, idNames+" "+titleNames+" "+textNames):
			worded = true
		case data[i] == numberCell && plain != strings.ToLower(cell):
			units++
		}
		if cell == "-" || cell != "" && strings.IndexAny(cell, "0123456789<>+-.") != 0 && data[i] == numberCell {
			overNumbers++
		}
	}
	if worded {
		return placed >= 2
	}
	return placed > 0 || overNumbers == filled(cells) || units+len(t.unitRows) >= 2 && units*3 > filled(cells)*2
}

// findUnits takes the rows of units that follow the header.
func (t *table) findUnits(head string) {
	var rows []Row
	for r := range t.rows(bufio.NewReader(strings.NewReader(head))) {
		if rows = append(rows, r); len(rows) > maxUnitRows+patternRows {
			break
		}
	}
	t.units = map[string]string{}
	for i, r := range rows[:min(len(rows), maxUnitRows)] {
		if r.err != nil || !t.isUnitRow(r.Cells, usualPattern(rows[i+1:], t.most)) {
			return
		}
		t.unitRows, t.unitsLine = append(t.unitRows, r.Cells), r.LastLine
		for i, unit := range r.Cells {
			if unit != "-" {
				t.units[t.names[i]] = join(" ", t.units[t.names[i]], unit)
			}
		}
	}
}
