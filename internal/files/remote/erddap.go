package remote

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
)

var erddapForms = sync.OnceValue(func() (forms struct{ path, quoted, escapes *regexp.Regexp }) {
	forms.path = regexp.MustCompile(`/(?:tabledap|griddap)/[^/]+\.[ct]sv[p0]?$`)
	forms.quoted = regexp.MustCompile(`"[^"]*"|[^"]+`)
	forms.escapes = regexp.MustCompile(`(?:\\(?:u[[:xdigit:]]{4}|[\\fnrt]))+`)
	return forms
})

// copyBody writes the body of a reply. In a table that ERDDAP has made, it undoes the escapes, which are those of JSON.
func copyBody(to io.Writer, body io.Reader, resp *http.Response) (size int64, _ error) {
	if !erddapForms().path.MatchString(resp.Request.URL.Path) || resp.Header.Get("Content-Encoding") != "" {
		return io.Copy(to, body)
	}
	lines, out := bufio.NewReaderSize(body, 1<<24), bufio.NewWriter(to) // an import takes no longer row
	for {
		text, err := lines.ReadSlice('\n')
		if err != nil && err != io.EOF {
			return size, err
		}
		n, failed := out.WriteString(unescaped(string(text)))
		if size += int64(n); failed != nil || err != nil {
			return size, out.Flush()
		}
	}
}

func unescaped(row string) string {
	if !strings.Contains(row, `\`) {
		return row
	}
	return erddapForms().quoted.ReplaceAllStringFunc(row, func(part string) string {
		return erddapForms().escapes.ReplaceAllStringFunc(part, func(escapes string) string {
			var text string
			if json.Unmarshal([]byte(`"`+escapes+`"`), &text) != nil || part[0] != '"' && strings.ContainsAny(text, "\",\t\r\n") { // that would split the cell
				return escapes
			}
			return strings.ReplaceAll(text, `"`, `""`)
		})
	})
}
