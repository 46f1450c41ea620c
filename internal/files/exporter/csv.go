package exporter

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
)

// maxColumns is what spreadsheets open.
const maxColumns = 16384

func checkWidth(columns int) error {
	if columns > maxColumns {
		return fmt.Errorf("the records have more than %d different properties; export GeoJSON", maxColumns)
	}
	return nil
}

// Every table begins with the columns that come from the Feature itself, and
// then the properties that are searched.
var (
	featureColumns  = spreadsheet.FeatureColumns
	propertyColumns = []string{"datetime", "start_datetime", "end_datetime", "title", "description", "keywords", "instruments"}
)

// WriteCSV writes a table with a column for each property that any record has.
func (r *Result) WriteCSV(w io.Writer) error {
	names, places := slices.Concat(featureColumns, propertyColumns), map[string]int{}
	for i, name := range propertyColumns {
		places[name] = len(featureColumns) + i
	}
	anyOutside := false
	err := r.each(func(feature string) error {
		anyOutside = anyOutside || record.OutsideSpan(feature).Exists()
		for key := range gjson.Get(feature, "properties").ForEach {
			if _, ok := places[key.Str]; !ok {
				name := strings.Clone(key.Str)
				places[name] = len(names)
				names = append(names, spreadsheet.Guard(spreadsheet.ColumnOf(name)))
			}
		}
		return checkWidth(len(names))
	})
	if err != nil {
		return err
	}
	if anyOutside {
		names = append(names, spreadsheet.StoredDatetime)
	}
	if _, err := io.WriteString(w, header(names)); err != nil {
		return err
	}
	out, cells := bufio.NewWriter(w), make([]string, len(names))
	err = r.each(func(feature string) error {
		quoted := fillRow(cells, places, gjson.Parse(feature))
		if anyOutside {
			cells[len(cells)-1] = record.OutsideSpan(feature).Str
		}
		_, err := out.Write(appendRow(out.AvailableBuffer(), cells, quoted))
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// appendRow quotes the cells that need it, and those at some places. encoding/csv cannot be asked for the latter.
func appendRow(line []byte, cells []string, quoted []int) []byte {
	for i, cell := range cells {
		if first, _ := utf8.DecodeRuneInString(cell); slices.Contains(quoted, i) || strings.ContainsAny(cell, ",\"\r\n") || unicode.IsSpace(first) {
			cell = quote(cell)
		}
		line = append(append(line, cell...), ',')
	}
	return append(line[:len(line)-1], '\n')
}

func quote(cell string) string { return `"` + strings.ReplaceAll(cell, `"`, `""`) + `"` }

// header returns the first line. Without its byte order mark, Excel does not read UTF-8. Without its quotes,
// DuckDB takes a file whose first rows need none for a file that has none. The first name is left bare,
// since a reader that keeps the mark would keep the quotes too.
func header(names []string) string {
	var line strings.Builder
	line.WriteString("\ufeff" + names[0])
	for _, name := range names[1:] {
		line.WriteString("," + quote(name))
	}
	return line.String() + "\n"
}

// fillRow returns the places of the texts that would pass for booleans without quotes.
func fillRow(cells []string, places map[string]int, feature gjson.Result) (quoted []int) {
	clear(cells)
	set := func(column string, value gjson.Result) { cells[slices.Index(featureColumns, column)] = cell(value) }
	for key, value := range feature.ForEach {
		switch key.Str {
		case "id", "collection":
			set(key.Str, value)
		case "assets":
			if value.Raw != "{}" {
				set(key.Str, value)
			}
		case "geometry":
			if value.Get("type").Str == "Point" && value.Get("coordinates.#").Int() == 2 {
				set("longitude", value.Get("coordinates.0"))
				set("latitude", value.Get("coordinates.1"))
			} else {
				set(key.Str, value)
			}
		case "properties":
			for name, property := range value.ForEach {
				cells[places[name.Str]] = propertyCell(name.Str, property)
				if spreadsheet.IsTruth(property.Str) && !slices.Contains(propertyColumns, name.Str) {
					quoted = append(quoted, places[name.Str])
				}
			}
		}
	}
	return quoted
}

func propertyCell(name string, value gjson.Result) string {
	if name != "keywords" && name != "instruments" {
		return cell(value)
	}
	var tags []string
	for _, tag := range value.Array() {
		tags = append(tags, tag.Str)
	}
	return spreadsheet.Guard(spreadsheet.JoinList(tags))
}

// cell leaves numbers, lists and objects as JSON.
func cell(value gjson.Result) string {
	if value.Type == gjson.String || value.Type == gjson.Null {
		return spreadsheet.Guard(value.Str)
	}
	return spreadsheet.GuardJSON(value.Raw)
}
