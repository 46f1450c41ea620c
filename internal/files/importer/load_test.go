package importer

import (
	"slices"
	"testing"
)

func TestEachSheetIsASourceOfItsOwn(t *testing.T) {
	var names []string
	for _, sheet := range []string{"", "Log", "LOG", "Other"} {
		source, _ := SourceOf("book.xlsx", sheet)
		names = append(names, source)
	}
	if len(slices.Compact(names)) != 3 {
		t.Errorf("the sources are %s", names)
	}
}
