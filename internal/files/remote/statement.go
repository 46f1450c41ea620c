package remote

import (
	"regexp"
	"strings"
)

// sqlToken is the next token of PostgreSQL's, or only the opening of a block comment or of a string between dollars.
var sqlToken = regexp.MustCompile(`(?s)[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|--[^\r\n]*|/\*|\$(?:[\pL_][\pL\w]*)?\$|[\pL_][\pL\w$]*|\S`)

var commentMark = regexp.MustCompile(`/\*|\*/`)

// withoutEnding returns a query without the semicolons and comments that it ends in, so that it can be a subquery.
// What is not closed is left for the server to refuse.
func withoutEnding(query string) string {
	end := 0
	for at := 0; ; {
		found := sqlToken.FindStringIndex(query[at:])
		if found == nil {
			return query[:end]
		}
		token := query[at+found[0] : at+found[1]]
		switch at += found[1]; {
		case token == ";" || strings.HasPrefix(token, "--"):
			continue
		case token == "/*":
			for depth := 1; depth > 0; at += found[1] { // they nest
				if found = commentMark.FindStringIndex(query[at:]); found == nil {
					return query
				}
				if depth++; query[at+found[0]] == '*' {
					depth -= 2
				}
			}
			continue
		case len(token) > 1 && token[0] == '$':
			n := strings.Index(query[at:], token)
			if n < 0 {
				return query
			}
			at += n + len(token)
		}
		end = at
	}
}
