package tree

import (
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testDeclaration = regexp.MustCompile(`(?m)^func (Test\w+)`)
	testMention     = regexp.MustCompile("`((?:\\w+\\.)?Test\\w+)(?:/(\\w+))?`")
	scriptName      = regexp.MustCompile(`(?m)^[^\t\n]+`)
)

// declaredTests returns the text of each test's file, under the test's name, both bare and after that of its package.
func declaredTests(t *testing.T) map[string]string {
	t.Helper()
	texts := map[string]string{}
	for _, file := range slices.Concat(filesUnder(t, "cmd", ".go"), filesUnder(t, "internal", ".go")) {
		if strings.HasSuffix(file, "_test.go") {
			text := read(t, file)
			for _, m := range testDeclaration.FindAllStringSubmatch(text, -1) {
				texts[m[1]], texts[path.Base(path.Dir(file))+"."+m[1]] = text, text
			}
		}
	}
	return texts
}

func TestEveryTestThatTheManualNamesExists(t *testing.T) {
	declared := declaredTests(t)
	for _, page := range append(filesUnder(t, "docs", ".md"), "README.md") {
		for _, m := range testMention.FindAllStringSubmatch(read(t, page), -1) {
			if text, exists := declared[m[1]]; !exists || !strings.Contains(text, strings.ReplaceAll(m[2], "_", " ")) {
				t.Errorf("%s names %s, which does not exist", page, m[0])
			}
		}
	}
}

func TestTheManualNamesEveryTestOfAKnownIssue(t *testing.T) {
	listed := read(t, "docs/known-issues.md")
	known := slices.DeleteFunc(slices.Sorted(maps.Keys(declaredTests(t))), func(name string) bool { return !strings.HasPrefix(name, "TestKnown") })
	for _, name := range append(known, scriptName.FindAllString(read(t, "bugs/open.tsv")+read(t, "bugs/races.tsv"), -1)...) {
		if !strings.Contains(listed, name+"`") && !strings.Contains(listed, name+"/") {
			t.Errorf("no row of docs/known-issues.md names %s", name)
		}
	}
}
