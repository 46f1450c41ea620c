package tree

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../../..")

func read(t *testing.T, name string) string {
	t.Helper()
	data, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// filesUnder lists the project's own files with an extension.
func filesUnder(t *testing.T, dir, extension string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, dir, func(name string, _ fs.DirEntry, err error) error {
		if slices.Contains([]string{"node_modules", "testdata"}, path.Base(name)) {
			return fs.SkipDir
		}
		if path.Ext(name) == extension {
			names = append(names, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func sourcesUnder(t *testing.T, dir string) []string {
	t.Helper()
	return slices.DeleteFunc(filesUnder(t, dir, ".go"), func(name string) bool { return strings.HasSuffix(name, "_test.go") })
}

const tablePage = "docs/packages.md"

// documented returns the top folders of internal in the order of the manual's headings, and the packages of its tables.
func documented(t *testing.T) (folders, packages []string) {
	t.Helper()
	for _, m := range regexp.MustCompile("(?m)^(##|\\|) `([^`]+)`").FindAllStringSubmatch(read(t, tablePage), -1) {
		if m[1] == "##" {
			folders = append(folders, m[2])
		} else {
			packages = append(packages, m[2])
		}
	}
	return folders, packages
}

func TestAFolderImportsOnlyEarlierOnes(t *testing.T) {
	folders, _ := documented(t)
	rank := func(name string) int {
		top, _, _ := strings.Cut(name, "/")
		if !slices.Contains(folders, top) {
			t.Fatalf("%s has no heading for the folder %s", tablePage, top)
		}
		return slices.Index(folders, top)
	}
	check := func(name string, highest int) {
		file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "tidewater/internal/"); ours && rank(imported) > highest {
				t.Errorf("%s imports %s, against the order in %s", name, imported, tablePage)
			}
		}
	}
	for _, name := range sourcesUnder(t, "internal") {
		check(name, rank(strings.TrimPrefix(name, "internal/")))
	}
	for _, name := range sourcesUnder(t, "cmd/tidewater") {
		check(name, rank("testing")-1)
	}
}

func TestTheManualListsEveryPackage(t *testing.T) {
	_, listed := documented(t)
	exists := map[string]bool{}
	for _, name := range sourcesUnder(t, "internal") {
		exists[strings.TrimPrefix(path.Dir(name), "internal/")] = true
	}
	for _, name := range listed {
		if !exists[name] {
			t.Errorf("%s lists %s twice, or it is no package", tablePage, name)
		}
		delete(exists, name)
	}
	for name := range exists {
		t.Errorf("%s has no row for the package %s", tablePage, name)
	}
}
