package cql2

import (
	"regexp"
	"strings"

	"tidewater/internal/model/query"
)

var (
	// draftPart is a string, or a test for NULL of a name that may need quotes.
	draftPart = regexp.MustCompile(`'(?:[^']|'')*'|\([^()']+(?:\([^()' ]*\)[^()']*)? IS NULL\)`)
	// draftTime may stop after its T, its hour or its minute.
	draftTime = regexp.MustCompile(`^'(\d{4}-\d\d-\d\dT)((?:\d\d(?::\d\d){0,2})?)Z?'$`)
)

// DraftText reads the text of CQL2's first draft, as GDAL sends it: a time is
// a plain string, a backslash is no escape, and no name has quotes.
func DraftText(text string) (*query.Query, error) {
	return parse(text, func(text string) (node, error) { return readText(draftPart.ReplaceAllStringFunc(text, modernise)) })
}

func modernise(part string) string {
	if name, ok := strings.CutSuffix(part[1:], " IS NULL)"); ok && part[0] == '(' {
		return `("` + strings.ReplaceAll(name, `"`, `""`) + `" IS NULL)`
	}
	if t := draftTime.FindStringSubmatch(part); t != nil {
		return "TIMESTAMP('" + t[1] + t[2] + "00:00:00"[len(t[2]):] + "Z')"
	}
	return strings.ReplaceAll(part, `\`, `\\`)
}
