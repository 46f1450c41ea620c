package spreadsheet

import (
	"regexp"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// caption is what one section of a number format adds to the meaning of a value, as 0.0000"°W" and hh:mm "EST" do.
type caption struct {
	// hemisphere and zone follow the value.
	hemisphere, zone string
	// minus is set if the section writes that sign itself.
	minus bool
}

var captionForms = sync.OnceValue(func() (forms struct{ section, token, hemisphere *regexp.Regexp }) {
	forms.section = regexp.MustCompile(`(?:"[^"]*"|[\\_*].|[^;])*`)
	// The groups are quoted text, an escaped character, and one that stands for itself.
	forms.token = regexp.MustCompile(`"([^"]*)"|\\(.)|[_*].|\[[^]]*]|(?i:general|am/pm|a/p|e[-+]0)|[0#?.,ymdhsYMDHS]|(.)`)
	// O is west in some languages and east in others. It is passed on, so that the cell is refused.
	forms.hemisphere = regexp.MustCompile(`^(?:[NSEWO]|(?i:north|south|east|west|nord|sud|süd|sur|sul|zuid|ost|oeste|ouest|ovest))$`)
	return forms
})

// captionsOf returns the captions of a format for positive values and, if it has a section for them, for negative ones.
func captionsOf(code string, k kind) (captions []caption) {
	for _, section := range captionForms().section.FindAllString(code, 2) {
		var shown strings.Builder
		for _, token := range captionForms().token.FindAllStringSubmatch(section, -1) {
			if literal := token[1] + token[2] + token[3]; literal != "" {
				shown.WriteString(literal)
			} else if !strings.ContainsAny(token[0][:1], "_*[") {
				shown.WriteByte(0) // in place of a part of the value
			}
		}
		captions = append(captions, captionOf(shown.String(), k, strings.Contains(section, ".0")))
	}
	return captions
}

// captionOf reads the text around a value. With neither decimals nor a sign for degrees, W is watts.
func captionOf(shown string, k kind, hasDecimals bool) (c caption) {
	before, _, _ := strings.Cut(shown, "\x00")
	after := shown[strings.LastIndexByte(shown, 0)+1:]
	switch k {
	case moment, clock:
		if c.zone = dates.ZoneIn("time (" + strings.Trim(after, " ()") + ")"); after == "Z" {
			c.zone = "UTC"
		}
	case number, duration:
		c.minus = strings.TrimSpace(before) == "-" && before != shown
		for _, text := range []string{before, after} {
			word := strings.TrimSpace(strings.TrimPrefix(strings.Trim(text, ` °º'"′″.-`), "deg"))
			if captionForms().hemisphere.MatchString(word) && (hasDecimals || strings.ContainsAny(shown, "°º") || strings.Contains(shown, "deg")) {
				c.hemisphere = word
			}
		}
	}
	return c
}

// appendCaptioned adds a format's caption to a value that begins at start, and was written without it.
func appendCaptioned(dst []byte, start int, captions []caption) []byte {
	if len(captions) == 0 || len(dst) == start {
		return dst
	}
	c := captions[0]
	switch negative := dst[start] == '-'; {
	case negative && len(captions) > 1:
		// Such a section shows no sign but its own. Brackets or red stand for one, and a hemisphere takes its place.
		if c = captions[1]; c.hemisphere != "" && !c.minus {
			dst = append(dst[:start], dst[start+1:]...)
		}
	case !negative && c.minus && string(dst[start:]) != "0":
		dst = append(dst[:start], "-"+string(dst[start:])...)
	}
	if after := c.hemisphere + c.zone; after != "" {
		dst = append(append(dst, ' '), after...)
	}
	return dst
}
