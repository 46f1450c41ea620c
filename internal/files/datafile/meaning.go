package datafile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// MicrosPerDay is a day as a record.Time.
const MicrosPerDay = 86400e6

// MeaningIn hashes what the row behind a record said, whatever its spelling, and whichever of its columns gave the id and
// the time. Unlike a derived id it is never stored, so it may change. The order is that of the day and the month in the row's table.
func (im *File) MeaningIn(rec gjson.Result, order dates.Order) xxh3.Uint128 {
	return im.layout.meaningWithout(rec, order, func(string) bool { return false })
}

func (l *layout) meaningWithout(rec gjson.Result, order dates.Order, ignored func(name string) bool) xxh3.Uint128 {
	properties := rec.Get("properties")
	var own OrderProof
	own.AddRecord(rec)
	reader := dates.Reader{FirstYear: cmp.Or(l.times.starts.FirstYear, 1950), Order: func() dates.Order { return cmp.Or(own.Order, order) }}
	values := l.timeColumnsOf(properties)
	for name, value := range properties.ForEach {
		if !slices.Contains(stacTimeNames[:], strings.TrimPrefix(name.Str, "source_")) && name.Str != record.SourceProperty && name.Str != record.TextProperty && !sources.IsAccess(name.Str) {
			values[name.Str] = value
		}
	}
	for name, value := range rec.ForEach {
		if !isOneOf(name.Str, "id type bbox links stac_version collection properties") && value.Raw != "{}" {
			values["\x00"+name.Str] = value
		}
	}
	l.unstructure(values)
	var said []string
	for name, value := range values {
		if text := l.plainly(value, reader); text != "" && !ignored(name) {
			said = append(said, strings.ToLower(name)+"\x00"+text)
		}
	}
	slices.Sort(said)
	return xxh3.HashString128(strings.Join(said, "\x00\x00"))
}

// unstructure leaves out of a record's values how the structures in its row were read, since 0.5.0 stored their syntax and found no position in one.
// A part that was made of another column goes. Of one that stood under its own name, only the letters and digits stay.
func (l *layout) unstructure(values map[string]gjson.Result) {
	if parent, _, nested := strings.Cut(l.position.lon.degrees, "."); nested && values[parent].Type == gjson.JSON {
		delete(values, "\x00geometry")
	}
	description := "description"
	if len(l.text) > 0 && !slices.Contains(l.text, description) {
		description = l.text[0]
	}
	for name, column := range map[string]string{"title": l.title, "description": description, "keywords": l.keywords, "instruments": l.instruments} {
		if column != "" && column != name {
			if values[column].Exists() {
				delete(values, name)
			}
			continue
		}
		value, isKept := values["source_"+name]
		if !isKept {
			value = values[name]
		}
		text := value.String()
		if isListOfTexts(value.Raw) {
			text = fmt.Sprint(value.Value())
		}
		if strings.IndexAny(text, "[{") == 0 {
			delete(values, "source_"+name)
			values[name] = gjson.Result{Type: gjson.String, Str: "[" + strings.Join(strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }), "")}
		}
	}
}

// timeColumnsOf returns what a row had in its columns of stacTimeNames. A record has such properties even where
// its row had none, and those are left out, since they only show how its other columns were read.
func (l *layout) timeColumnsOf(properties gjson.Result) map[string]gjson.Result {
	instant, start, end := properties.Get("datetime"), properties.Get("start_datetime"), properties.Get("end_datetime")
	values := map[string]gjson.Result{}
	hasSpan := l.hasTimeColumn[1] || l.hasTimeColumn[2]
	if hasSpan {
		values["start_datetime"], values["end_datetime"] = start, end
	} else if start.Str != "" {
		instant.Type, instant.Str = gjson.String, start.Str+"/"+end.Str
	}
	kept := false // the column that gave the time
	for name := range properties.ForEach {
		kept = kept || strings.EqualFold(name.Str, l.times.start)
	}
	if l.hasTimeColumn[0] || l.times.start == "start_datetime" || !kept {
		values["datetime"] = instant
	}
	for _, name := range stacTimeNames {
		if displaced := properties.Get("source_" + name); displaced.Exists() {
			values[name] = displaced
		}
	}
	return values
}

// plainly writes a value in one spelling of all those that a spreadsheet may give it.
func (l *layout) plainly(value gjson.Result, reader dates.Reader) string {
	text := value.Raw
	switch value.Type {
	case gjson.Null:
		return ""
	case gjson.JSON:
		sorted, _ := json.Marshal(value.Value()) // it was read from JSON
		return string(sorted)
	case gjson.String:
		text = strings.TrimSpace(value.Str)
	}
	if allDigits(text) {
		return cmp.Or(strings.TrimLeft(text, "0"), "0")
	}
	if number, ok := l.plainValue(text); ok {
		return number
	}
	switch {
	case strings.EqualFold(text, "true") || strings.EqualFold(text, "false"):
		return strings.ToLower(text)
	case len(text) > 80 || !strings.ContainsAny(text, "0123456789"):
	case dates.IsClock(text):
		if span, err := reader.Read("2000-01-01", text); err == nil {
			return fmt.Sprint("\x01", int64(span.Start))
		}
	default:
		if span, err := reader.Read(text, ""); err == nil {
			if span.End-span.Start == MicrosPerDay-1 { // a day may be written as its midnight
				span.End = span.Start
			}
			return fmt.Sprint("\x02", int64(span.Start), int64(span.End))
		}
	}
	return strings.ReplaceAll(text, "\r\n", "\n")
}

var numberSpellings = sync.OnceValue(func() (forms struct{ any, grouped *regexp.Regexp }) {
	forms.any = regexp.MustCompile(`^[-+]?(?:\d{1,15}(?:[.,]\d*)?|[.,]\d+)(?:[eE][-+]\d{1,3})?$`)
	forms.grouped = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:,\d{3})+(?:\.\d+)?$`)
	return forms
})

// plainValue writes a number by its value. A small one is rounded to a spreadsheet's 15 digits, but in a Unix time more than those matter.
func (l *layout) plainValue(text string) (plain string, ok bool) {
	forms := numberSpellings()
	if !l.commaIsFree && forms.grouped.MatchString(text) {
		text = strings.ReplaceAll(text, ",", "")
	}
	if !forms.any.MatchString(text) && !isScientific(text) {
		return "", false
	}
	number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if math.Abs(number) < 1e6 {
		number, _ = strconv.ParseFloat(strconv.FormatFloat(number, 'e', maxDigits-1, 64), 64) // it was just written
	} else if plain, ok := plainNumber(text); ok {
		return plain, true
	}
	return strconv.FormatFloat(number, 'f', -1, 64), err == nil
}

// OrderProof gathers what values show about the order of day and month.
type OrderProof struct{ dates.Evidence }

func (o *OrderProof) addText(text string) {
	if mayBeUnordered(text) {
		o.Add(text)
	}
}

// AddRecord also takes the order in which a date is the record's own time.
func (o *OrderProof) AddRecord(rec gjson.Result) {
	for _, value := range rec.Get("properties").ForEach {
		if !mayBeUnordered(value.Str) {
			continue
		}
		o.Add(value.Str)
		var fitting dates.Order
		for _, order := range []dates.Order{dates.DayFirst, dates.MonthFirst} {
			span, err := dates.Reader{FirstYear: 1950, Order: func() dates.Order { return order }}.Read(value.Str, "")
			if off := span.Start - SpanOf(rec).Start; err == nil && -2*MicrosPerDay < off && off < 2*MicrosPerDay {
				fitting |= order
			}
		}
		if fitting != dates.DayFirst|dates.MonthFirst {
			o.Order |= fitting
		}
	}
}

// mayBeUnordered holds for text that begins as 3/4/21 does.
func mayBeUnordered(text string) bool {
	at := strings.IndexAny(text, "/.-")
	return len(text) <= 32 && (at == 1 || at == 2) && allDigits(text[:at]) && strings.Count(text, text[at:at+1]) >= 2
}

// SpanOf returns the time of a valid record.
func SpanOf(rec gjson.Result) record.Span {
	properties := rec.Get("properties")
	instant := properties.Get("datetime").Str
	start, _ := record.ParseTime(cmp.Or(properties.Get("start_datetime").Str, instant))
	end, _ := record.ParseTime(cmp.Or(properties.Get("end_datetime").Str, instant))
	return record.Span{Start: min(start, end), End: max(start, end)}
}

// MaxTraits bounds the memory for JSON whose every record has properties of its own.
const MaxTraits = 1 << 16

// TraitOf returns one name for all the spellings of a column's, and for the property that it may become.
func TraitOf(column string) string {
	column = strings.TrimPrefix(column, "source_")
	if k := key(column); k != "" {
		return k
	}
	return strconv.Quote(column)
}

// IsMade reports whether an import may have made one of some properties from the others.
func IsMade(name string, value, properties rawjson.Value) bool {
	if name != "title" && name != "description" {
		return IsAlwaysMade(name)
	}
	text := value.Text()
	paragraphs := appendParagraphs(nil, text)
	for key, other := range properties.Members() {
		if name := key.Text(); name != "title" && name != "description" {
			if part := gjson.Parse(string(other)).String(); part != "" && hasParagraph(text, paragraphs, part) {
				return true
			}
		}
	}
	return false
}

// IsAlwaysMade is IsMade for the names whose values do not matter.
func IsAlwaysMade(name string) bool {
	return strings.HasPrefix(name, "tidewater:") || isOneOf(name, "datetime start_datetime end_datetime keywords instruments")
}

// NamesIDs holds for a usual name of a column of ids.
func NamesIDs(name string) bool { return isOneOf(key(name), idNames) }

// Meaning is MeaningIn for a record that is made of one of this file's rows.
func (im *File) Meaning(rec gjson.Result) xxh3.Uint128 { return im.MeaningIn(rec, im.layout.order) }

// MeaningBesideIDs is Meaning without any column of ids.
func (im *File) MeaningBesideIDs(rec gjson.Result) xxh3.Uint128 {
	return im.layout.meaningWithout(rec, im.layout.order, NamesIDs)
}
