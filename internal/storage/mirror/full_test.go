package mirror

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/storage/datadir"
	"tidewater/internal/storage/vfs"
)

func TestAFullMirrorStoresDeletesAndTheNodeRefusesRecords(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const capacity = 4 << 20
		disk := vfs.NewMem()
		disk.SetCapacity(capacity)
		p.reserve = vfs.NewReserve(disk, datadir.ReserveFile)
		_, data := datadir.Backed(disk, disk, p.reserve)
		p.startMirror(data)
		n := p.startNode(vfs.NewMem())
		const records = 300
		for i := range records {
			must(t, n.put(fmt.Sprint("r", i), "survey"))
		}
		if err := n.put("large", strings.Repeat("x", capacity)); !errors.Is(err, ErrFull) {
			t.Fatalf("a record that the mirror has no room for: %v", err)
		}

		must(t, vfs.WriteFile(disk, "other", make([]byte, capacity-disk.Used())))
		time.Sleep(2 * pingEvery)
		for i := range records {
			if err := n.put("new", "survey"); !errors.Is(err, ErrFull) {
				t.Fatalf("a new record after %d deletes: %v", i, err)
			}
			must(t, n.put(fmt.Sprint("r", i), ""))
		}
		if left := p.mirror.store.Load().Stats().Records; left != 0 {
			t.Errorf("the mirror still has %d records", left)
		}

		must(t, disk.Remove("other"))
		time.Sleep(2 * pingEvery)
		must(t, n.put("new", "survey"))
	})
}
