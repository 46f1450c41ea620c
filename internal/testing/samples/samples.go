// Package samples finds the public data files that a few tests read. They are not in the repository;
// docs/testing.md lists them.
package samples

import (
	"os"
	"path/filepath"
	"testing"
)

const variable = "TIDEWATER_SAMPLES"

// Path returns the path of a file in the folder that TIDEWATER_SAMPLES names. It skips the test if none is named.
func Path(t testing.TB, name string) string {
	t.Helper()
	dir := os.Getenv(variable)
	if dir == "" {
		t.Skipf("set %s to a folder that holds %s", variable, name)
	}
	return filepath.Join(dir, name)
}
