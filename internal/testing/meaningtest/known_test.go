package meaningtest

import (
	"strings"
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
)

// A schema lacks a name that is too long to filter by. This is expected to fail.
func TestKnownNamesThatAreLost(t *testing.T) {
	t.Parallel()
	const gone = "this known bug no longer shows: make it an ordinary test"
	bucket.NamesIn(new(property.Reader), []byte(feature("r", `"`+strings.Repeat("n", property.MaxName+1)+`":1`)), func(bucket.Key) { t.Error(gone) })
}
