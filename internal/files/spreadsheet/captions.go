package spreadsheet

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

var captionForms = sync.OnceValue(func() (forms struct{ section, token, condition, hemisphere, positive *regexp.Regexp }) {
	forms.section = regexp.MustCompile(`(?:"[^"]*"|[\\_*].|[^;])*`)
	// The groups are quoted text, an escaped character, and one that stands for itself.
	forms.token = regexp.MustCompile(`"([^"]*)"|\\(.)|[_*].|\[[^]]*]|(?i:general|am/pm|a/p|e[-+]0)|[0#?.,ymdhsYMDHS]|(.)`)
	forms.condition = regexp.MustCompile(`\[([<>=]+)([^]]*)]`)
	// O is west in some languages and east in others. It is passed on, so that a coordinate under it is refused.
	forms.hemisphere = regexp.MustCompile(`^(?:[SWO]|(?i:south|west|sud|süd|sur|sul|zuid|oeste|ouest|ovest))$`)
	forms.positive = regexp.MustCompile(`^(?:[NE]|(?i:north|east))$`)
	return forms
})

const (
	// Mixed is the caption of a column whose cells differ in theirs. It names no hemisphere or zone.
	Mixed = "differently labelled cells"
	// digitsOfClock is that of 130 shown as 00:01:30.
	digitsOfClock = "hhmmss"
	// These say that a sign means the opposite of the usual, and plainNegative that it means the usual.
	negativeNorth, negativeEast = "negative °N", "negative °E"
	plainNegative               = "-"
)

// section is the part of a number format that shows the values which meet its condition, and no earlier one's.
type section struct {
	relation string // the signs of value minus bound that it takes, such as "<="
	bound    float64
	// What it adds to the meaning of a positive value, as 0.0000"°W" and hh:mm "EST" do, and of a negative one that it shows with no minus.
	ofPositive, ofNegative string
}

func sectionsOf(code string, k kind) (sections []section) {
	const forNumbers = 3 // a fourth is for text
	forms := captionForms()
	texts := forms.section.FindAllString(code, forNumbers)
	for i, text := range texts {
		s := section{relation: "<=>"}
		if condition := forms.condition.FindStringSubmatch(text); condition != nil {
			s.relation = condition[1]
			s.bound, _ = strconv.ParseFloat(strings.TrimSpace(condition[2]), 64)
		} else if i < len(texts)-1 {
			s.relation = [...]string{">", "<"}[i]
		}
		s.ofPositive, s.ofNegative = captionsOf(text, k)
		sections = append(sections, s)
	}
	return sections
}

func sectionFor(sections []section, x float64) int {
	return slices.IndexFunc(sections, func(s section) bool { return strings.IndexByte(s.relation, "<=>"[cmp.Compare(x, s.bound)+1]) >= 0 })
}

// captionOf returns what a format says of a value, and false if the value could stand beside any caption.
func captionOf(sections []section, x float64) (caption string, counts bool) {
	switch at, mirrored := sectionFor(sections, x), sectionFor(sections, -x); {
	case x < 0 && at >= 0 && mirrored >= 0 && strings.HasPrefix(sections[mirrored].ofPositive, "°"): // otherwise a colour may stand for the minus
		return cmp.Or(sections[at].ofNegative, plainNegative), true
	case x < 0:
		return plainNegative, true
	case at < 0:
		return "", x > 0
	default: // zero minutes have a hemisphere too
		return sections[at].ofPositive, x > 0 || len(sections) == 1 && sections[at].ofPositive+sections[at].ofNegative != ""
	}
}

func captionsOf(section string, k kind) (ofPositive, ofNegative string) {
	forms := captionForms()
	var shown string
	for _, token := range forms.token.FindAllStringSubmatch(section, -1) {
		if literal := token[1] + token[2] + token[3]; literal != "" {
			shown += literal
		} else if !strings.ContainsAny(token[0][:1], "_*[") || strings.Trim(token[0], "[hmsHMS]") == "" {
			shown += "\x00" // in place of a part of the value
		}
	}
	before, _, hasValue := strings.Cut(shown, "\x00")
	after := shown[strings.LastIndexByte(shown, 0)+1:]
	if k == clock && strings.Contains(shown, "°") { // degrees, minutes and seconds
		k = duration
	}
	switch {
	case !hasValue:
	case (k == moment || k == clock) && after == "Z":
		return "UTC", ""
	case k == moment || k == clock:
		return dates.ZoneIn("time (" + strings.Trim(after, " ()") + ")"), ""
	case k != number && k != duration:
	case k == number && strings.Trim(shown, "\x00") == ":\x00\x00:":
		return digitsOfClock, ""
	case slices.Contains([]string{"-", "\u2212", "\u2013"}, strings.TrimSpace(before)):
		return "shown negated", ""
	default:
		for _, text := range []string{before, after} {
			switch word := strings.TrimSpace(strings.TrimPrefix(strings.Trim(text, ` °º'"′″.-`), "deg")); {
			case forms.hemisphere.MatchString(word):
				return "°" + word, ""
			case forms.positive.MatchString(word) && !strings.ContainsAny(before+after, "-\u2212\u2013("):
				return "", map[string]string{"N": negativeNorth, "E": negativeEast}[strings.ToUpper(word[:1])]
			}
		}
	}
	return "", ""
}

// noteCaption notes that of the cell being read.
func (w *sheetWriter) noteCaption(x float64) {
	caption, counts := captionOf(w.values.format(w.style).sections, x)
	if !counts {
		return
	}
	if w.captions == nil {
		w.captions = map[int]map[string]int{}
	}
	if w.captions[w.column-1] == nil {
		w.captions[w.column-1] = map[string]int{}
	}
	w.captions[w.column-1][caption] = w.here.line
}

// Caption returns what the number formats of a column, from 0, say of its values below a line, as its header might. It is no part of any
// cell, since W may be watts, and a row's id follows from its cells.
func (s *Worksheet) Caption(column, headerLine int) string {
	var captions []string
	for caption, line := range s.captions[column] {
		if line > headerLine {
			captions = append(captions, caption)
		}
	}
	implied := func(caption string) bool { return caption == plainNegative }
	if slices.Contains(captions, negativeNorth) || slices.Contains(captions, negativeEast) {
		implied = func(caption string) bool { return strings.HasPrefix(caption, "°") } // south or west, of a positive value
	}
	captions = slices.DeleteFunc(captions, implied)
	if len(captions) > 1 { // a cell that lacks this one does not contradict it
		captions = slices.DeleteFunc(captions, func(caption string) bool { return caption == digitsOfClock })
	}
	if len(captions) < 2 {
		return strings.Join(captions, "")
	}
	return Mixed
}
