package backup

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
)

// cutOff is a place from whose pool no download arrives.
type cutOff struct{ Place }

func (c cutOff) Get(ctx context.Context, name string, w io.Writer) error {
	if strings.HasPrefix(name, poolDir) {
		return io.ErrUnexpectedEOF
	}
	return c.Place.Get(ctx, name, w)
}

func TestAFailedDownloadIsNoDamage(t *testing.T) {
	a, disk := newArchive(t, "a"), vfs.NewMem()
	a.grow()
	a.addTo(disk, Options{})
	a.grow()
	added, err := Vault{cutOff{Folder{disk}}}.Add(t.Context(), a.Source, Options{Verify: true})
	if added.Name == "" || added.Mended > 0 || !strings.Contains(fmt.Sprint(err), "could not be checked") {
		t.Errorf("%+v: %v", added, err)
	}
}
