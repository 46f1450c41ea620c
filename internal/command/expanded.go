package command

import (
	"fmt"
	"io"
	"strings"

	"github.com/tidwall/gjson"
)

// printExpanded says what the thesaurus added to the search of a reply, if synonyms were asked for.
func printExpanded(out io.Writer, reply []byte) {
	expanded := gjson.GetBytes(reply, "expanded")
	if expanded.Raw == "{}" {
		fmt.Fprintln(out, "No synonyms: the node has no thesaurus, or none of these terms is in it.")
	}
	for typed, terms := range expanded.ForEach {
		var others []string
		for _, term := range terms.Array() {
			if term.Str != typed.Str {
				others = append(others, term.Str)
			}
		}
		fmt.Fprintln(out, printable(fmt.Sprintf("For %s, also searched: %s", typed.Str, strings.Join(others, "; "))))
	}
}
