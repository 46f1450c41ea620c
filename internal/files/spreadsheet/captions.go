package spreadsheet

import (
	"bytes"
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

var captionForms = sync.OnceValue(func() (forms struct{ section, token, condition, hemisphere *regexp.Regexp }) {
	forms.section = regexp.MustCompile(`(?:"[^"]*"|[\\_*].|[^;])*`)
	// The groups are quoted text, an escaped character, and one that stands for itself.
	forms.token = regexp.MustCompile(`"([^"]*)"|\\(.)|[_*].|\[[^]]*]|(?i:general|am/pm|a/p|e[-+]0)|[0#?.,ymdhsYMDHS]|(.)`)
	forms.condition = regexp.MustCompile(`\[[<>=]`)
	// O is west in some languages and east in others. It is passed on, so that a coordinate under it is refused.
	forms.hemisphere = regexp.MustCompile(`^(?:[SWO]|(?i:south|west|sud|süd|sur|sul|zuid|oeste|ouest|ovest))$`)
	return forms
})

// captionOf returns what a number format adds to the meaning of a positive value, as 0.0000"°W" and hh:mm "EST" do.
// A format with a condition chooses its text by the stored sign, and so adds nothing.
func captionOf(code string, k kind) string {
	forms := captionForms()
	if forms.condition.MatchString(code) {
		return ""
	}
	var shown string
	for _, token := range forms.token.FindAllStringSubmatch(forms.section.FindString(code), -1) {
		if literal := token[1] + token[2] + token[3]; literal != "" {
			shown += literal
		} else if !strings.ContainsAny(token[0][:1], "_*[") {
			shown += "\x00" // in place of a part of the value
		}
	}
	before, _, hasValue := strings.Cut(shown, "\x00")
	after := shown[strings.LastIndexByte(shown, 0)+1:]
	switch {
	case !hasValue:
	case (k == moment || k == clock) && after == "Z":
		return "UTC"
	case k == moment || k == clock:
		return dates.ZoneIn("time (" + strings.Trim(after, " ()") + ")")
	case k != number && k != duration:
	case strings.TrimSpace(before) == "-":
		return "shown negated"
	default:
		for _, text := range []string{before, after} {
			if word := strings.TrimSpace(strings.TrimPrefix(strings.Trim(text, ` °º'"′″.-`), "deg")); forms.hemisphere.MatchString(word) {
				return "°" + word
			}
		}
	}
	return ""
}

// noteCaption notes that of the cell being read, if its stored number is above zero.
func (w *sheetWriter) noteCaption(stored []byte) {
	if len(bytes.Trim(stored, "0.")) == 0 || stored[0] == '-' {
		return
	}
	if w.captions == nil {
		w.captions = map[int]map[string]int{}
	}
	if w.captions[w.column-1] == nil {
		w.captions[w.column-1] = map[string]int{}
	}
	w.captions[w.column-1][w.values.format(w.style).caption] = w.here.line
}

// Caption returns what the number formats of a column, from 0, say of its values below a line, as its header might. It is no part of any
// cell, since W may be watts, and a row's id follows from its cells. If they differ, it says that in words which name no hemisphere or zone.
func (s *Worksheet) Caption(column, headerLine int) string {
	var captions []string
	for caption, line := range s.captions[column] {
		if line > headerLine {
			captions = append(captions, caption)
		}
	}
	if len(captions) < 2 {
		return strings.Join(captions, "")
	}
	return "differently labelled cells"
}
