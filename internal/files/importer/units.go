package importer

import (
	"bufio"
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// maxUnitRows allows for loggers, which write a row of units and a row of methods.
const maxUnitRows = 2

var unitForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:[(\[][^()\[\]]{1,24}[)\]]|%|°.{0,12}|deg(?:rees?)?(?:[ _.]?(?:[cfknsewt]|north|south|east|west|true|celsius))?|` +
		`(?:[kcmµun]?[mglsv]|[hk]?pa|mbar|dbar|mb|ft|feet|met(?:er|re)s?|psu|ppt|ppm|ntu|knots?|kts?|[µum]?mol|sec|unitless|ts|rn|avg|smp)` +
		`(?:\^?-?\d)?(?:[ /.][a-zµ]{1,4}(?:\^?-?\d)?)*|hh:?mm(?::?ss)?|\d{1,2}[sdn])$`)
})

func isUnit(cell string) bool {
	_, isEpoch := dates.ParseEpoch(cell)
	return isEpoch || unitForm().MatchString(cell) || len(cell) <= 32 && dates.ParseFormat(cell) != "" || !isPlainNumber(cell) && isZone(cell)
}

// isUnitRow holds for a row with no date and no measurement. It must have a unit where a time or
// a coordinate should be, or little but units, or words only where the row of data below has numbers.
func (t *table) isUnitRow(cells, below []string) bool {
	units, overNumbers, placed := 0, 0, false
	for i, cell := range cells {
		switch {
		case isUnit(cell):
			units++
			placed = placed || isOneOf(key(t.names[i]), timeNames+" "+lonNames+" "+latNames)
		case isTime(cell) || isPlainNumber(cell) && cell != "1" && cell != "0.001": // CF's units for a ratio and for salinity
			return false
		case cell != "" && cell != "-" && isOneOf(key(t.names[i]), "id title description"): // a row of data that lacks its time
			return false
		}
		if cell == "-" || cell != "" && strings.IndexAny(cell, "0123456789<>+-.") != 0 && i < len(below) && below[i] != "" && isQuantity(below[i]) {
			overNumbers++
		}
	}
	return placed || overNumbers == filled(cells) || units+len(t.unitRows) >= 2 && units*3 > filled(cells)*2
}

// findUnits takes the rows of units that follow the header.
func (t *table) findUnits(head string) {
	var rows []row
	for r := range t.rows(bufio.NewReader(strings.NewReader(head))) {
		if rows = append(rows, r); len(rows) > maxUnitRows {
			break
		}
	}
	t.units = map[string]string{}
	for _, r := range rows[:min(len(rows), maxUnitRows)] {
		if r.err != nil || !t.isUnitRow(r.cells, rows[len(rows)-1].cells) {
			return
		}
		t.unitRows = append(t.unitRows, r.cells)
		for i, unit := range r.cells {
			if unit != "-" {
				t.units[t.names[i]] = join(" ", t.units[t.names[i]], unit)
			}
		}
	}
}
