package recorder

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/history"
)

// either sends every other call of an archive to its mirror, once that has been seen to serve the API.
func (r *recorder) either(call *history.Call) {
	call.Mirror = r.mirrorServes[call.Node].Load() && r.calls[call.Node].Add(1)%2 == 0
}

// paired returns the archives that must go on with one machine: those that have an admitted mirror, and witnessed writes.
func (r *recorder) paired(ctx context.Context) (archives []int) {
	var state struct {
		Members []struct{ Archive, Pledge string }
	}
	_, reply := r.send(ctx, r.client, &history.Call{}, http.MethodGet, "/network", nil)
	_ = json.Unmarshal(reply, &state) // a node that does not answer fails the first write too
	for _, m := range state.Members {
		if at := slices.Index(r.archives, m.Archive); at >= 0 && r.nodes[at].MirrorURL != "" && m.Pledge != "anything" && m.Pledge != "area" {
			archives = append(archives, at)
		}
	}
	return archives
}

// probe writes to an archive at a steady pace until load ends, and deletes every third record again, which times a take-over.
func (r *recorder) probe(ctx, load context.Context, archive int) {
	written := make(chan string, 64)
	for n, dice := 0, r.dice(8, archive); clock.Sleep(load, time.Duration(float64(time.Second)/r.Probes)); n++ {
		w := &history.Write{Call: history.Call{Node: archive}, Kind: history.Bulk, Records: r.newRecords(dice, archive, 1)}
		r.clients.Go(func() {
			if r.write(ctx, w); w.OK() {
				select {
				case written <- w.Records[0].ID:
				default:
				}
			}
		})
		if n%3 == 0 && len(written) > 0 {
			id := <-written
			r.clients.Go(func() { r.delete(ctx, archive, id) })
		}
	}
}
