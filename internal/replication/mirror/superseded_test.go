package mirror

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

func TestANodeWithNoLeaseFillsNoMirror(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			withPair(t, func(t *testing.T, p *pair) {
				data, mirrored := vfs.NewMem(), vfs.NewMem()
				p.startMirror(mirrored)
				n := p.startNode(data)
				must(t, n.put("a", "first"))
				back := map[string]*vfs.Mem{"empty": vfs.NewMem(), "old": mirrored.Clone()}[disk]
				must(t, n.put("b", "second"))
				n.stop()
				must(t, n.store.Close())

				p.startMirror(back)
				cfg := p.config(data)
				cfg.unleased, cfg.early = true, true
				n, err := p.tryNode(cfg)
				must(t, err)
				time.Sleep(time.Minute)
				if s := p.mirror.store.Load(); n.level() == nil || s != nil && titles(t, s, "b")["b"] != "" {
					t.Fatal("a node with no lease has brought the mirror level")
				}
				n.unleased.Store(false)
				n.wake()
				must(t, await(n.level))
				if got := titles(t, p.mirror.store.Load(), "b"); got["b"] != "second" {
					t.Fatalf("once the node has its lease, the mirror holds %v", got)
				}
			})
		})
	}
}
