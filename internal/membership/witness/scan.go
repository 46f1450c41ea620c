package witness

import (
	"fmt"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// considerScan requests a scan of all footprints, which Maintain runs, if the area is unknown or so many records were
// removed that it may have shrunk.
func (w *Witness) considerScan() {
	if w.cfg.Setting != pledge.Area {
		return
	}
	snap := w.cfg.Store.Snapshot()
	removed, records := snap.Removed(), snap.Records()
	snap.Release()
	g := &w.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	known := g.whole || w.trusted() && w.state.Own.p.Kind == pledge.Area
	if g.sinceScan == nil && (!known || removed > w.removed+uint64(records)/2) {
		g.sinceScan, g.half, w.removed = new(pledge.Sketch), 1-g.half, removed
		w.cfg.WakeMaintain()
	}
}

// Maintain runs a scan that was called for. It can take seconds, and calls must not overlap.
func (w *Witness) Maintain() error {
	g := &w.gate
	g.mu.Lock()
	ready := g.sinceScan != nil && g.inFlight[1-g.half] == 0
	g.mu.Unlock()
	if !ready {
		return nil
	}
	var found pledge.Sketch
	snap := w.cfg.Store.Snapshot()
	err := snap.Footprints(func(s geo.Shape, _ record.Span) { found.Add(s) })
	snap.Release()

	g.mu.Lock()
	defer g.mu.Unlock()
	found.Merge(g.sinceScan)
	g.sinceScan = nil
	if err != nil {
		return fmt.Errorf("scan footprints for the pledge: %w", err)
	}
	// Keep the old sketch unless it is much too large: a new one costs a pledge, and loses the room added for a moving
	// archive.
	if !g.whole || g.sketch.Overstates(&found) {
		g.sketch, g.shrunk, g.whole = found, g.whole, true
		w.cfg.Wake()
	}
	return nil
}
