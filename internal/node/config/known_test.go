package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKnownEmptyKeyThatIsNotMadeAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "steward.key")
	if err := os.WriteFile(path, nil, 0o600); err != nil { // as a kill can leave it
		t.Fatal(err)
	}
	if _, err := CreateKey(path); err == nil {
		t.Fatal("docs/known-issues.md should say otherwise")
	}
	t.Log("fails as expected")
}
