package tree

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testDeclaration = regexp.MustCompile(`(?m)^func (Test\w+)`)
	testMention     = regexp.MustCompile("`((?:\\w+\\.)?Test\\w+)`")
	scriptName      = regexp.MustCompile(`(?m)^[^\t\n]+`)
)

// declaredTests returns the name of each test, both bare and after that of its package.
func declaredTests(t *testing.T) (names []string) {
	t.Helper()
	for _, file := range slices.Concat(filesUnder(t, "cmd", ".go"), filesUnder(t, "internal", ".go")) {
		if strings.HasSuffix(file, "_test.go") {
			for _, m := range testDeclaration.FindAllStringSubmatch(read(t, file), -1) {
				names = append(names, m[1], path.Base(path.Dir(file))+"."+m[1])
			}
		}
	}
	return names
}

func TestEveryTestThatTheManualNamesExists(t *testing.T) {
	declared := declaredTests(t)
	for _, page := range append(filesUnder(t, "docs", ".md"), "README.md") {
		for _, m := range testMention.FindAllStringSubmatch(read(t, page), -1) {
			if !slices.Contains(declared, m[1]) {
				t.Errorf("%s names %s, which does not exist", page, m[1])
			}
		}
	}
}

func TestTheManualNamesEveryTestOfAKnownIssue(t *testing.T) {
	listed := read(t, "docs/known-issues.md")
	known := slices.DeleteFunc(declaredTests(t), func(name string) bool { return !strings.HasPrefix(name, "TestKnown") })
	for _, name := range append(known, scriptName.FindAllString(read(t, "bugs/open.tsv")+read(t, "bugs/races.tsv"), -1)...) {
		if !strings.Contains(listed, name+"`") {
			t.Errorf("no row of docs/known-issues.md names %s", name)
		}
	}
}
