package spreadsheet

import (
	"strings"
	"testing"
)

// Only the start of a cell is guarded. This is expected to fail.
func TestKnownFormulaAfterASemicolon(t *testing.T) {
	if !strings.Contains(Guard("x;=1+1"), ";=") {
		t.Error("this known bug no longer shows: make it an ordinary test")
	}
}
