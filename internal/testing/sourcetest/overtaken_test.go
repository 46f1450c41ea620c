package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/model/sources"
)

// overtakenAt returns a line on which another machine imports r8 as a Gull, just before the nth request that has some text.
func (a *archive) overtakenAt(n int, text string) *archive {
	newer := strings.Replace(numbered(feature, 8, 9), `"Tern"`, `"Gull","tidewater:source":"log"`, 1)
	return a.behind(func(body string) bool {
		if !strings.Contains(body, text) {
			return true
		}
		if n--; n == 0 {
			if did, err := a.node.Import(a.t.Context(), a.Nodes[0].Archive, []byte(newer), sources.Access{}, sources.Intent{}); did.Replaced != 1 {
				a.t.Errorf("the newer import did %+v: %v", did, err)
			}
		}
		return true
	})
}

func TestASyncUndoesNoLaterImportOfAnotherMachine(t *testing.T) {
	t.Parallel()
	a := start(t)
	rows := numbered(feature, 0, 8)
	edited := strings.Replace(numbered(feature, 8, 9), "Tern", "Skua", 1)
	for name, c := range map[string]struct {
		request   int
		text, row string
		flags     []string
	}{
		"before its first write":   {1, "Skua", edited, nil},
		"before it replaces":       {3, "Skua", edited, nil},
		"when it saves no copy":    {1, "Skua", edited, []string{"--no-backup"}},
		"before it lists a delete": {1, `"id":"r7"`, "", []string{"--whole"}},
	} {
		a.load(0, "", "--source", "log", a.file("log", numbered(feature, 0, 9)))
		code, out := a.overtakenAt(c.request, c.text).run(append([]string{"import", "--source", "log", "--sync", a.file("older", rows+c.row)}, c.flags...)...)
		if title := a.records("log")["r8"].Get("properties.title").Str; title != "Gull" || code != 1 || !strings.Contains(out, "another import") {
			t.Errorf("%s: r8 is %q, and the exit code %d:\n%s", name, title, code, out)
		}
	}
}
