package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/schema"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/engine"
)

// State says how far the load of one archive is.
type State struct {
	Archive int
	// Whole says that its node has taken every record.
	Whole bool
	// Awaits is what it still needs, or empty if it is ready or can get no further.
	Awaits string
}

// States returns that of each archive whose node is on this host.
func (l *Loader) States(ctx context.Context) (states []State) {
	var err error
	for _, archive := range l.own {
		_, whole := l.whole.Load(archive)
		state := State{archive, whole, ""}
		if _, failed := l.failed.Load(archive); !whole && !failed {
			state.Awaits = "records"
		}
		if l.onShelves(archive) {
			s, err := l.shelvesOf(ctx, archive)
			if state.Awaits = "a reply"; err == nil {
				state.Awaits = l.awaits(archive, s)
				if s.ShelvedRecords >= l.corpus.Members[archive].Size {
					state.Whole = true
					l.whole.Store(archive, true)
				}
			}
			if _, left := shelfOf(l.cluster.Nodes[archive].Shelves, 0, l.lost()); !left {
				state.Awaits = ""
			}
		}
		if !l.onShelves(archive) && l.isBuiltHere(archive) && !whole {
			if state.Whole, err = l.hasAdopted(archive); state.Whole {
				l.whole.Store(archive, true)
			}
			if state.Whole || err != nil {
				state.Awaits = ""
			}
		}
		states = append(states, state)
	}
	return states
}

func (l *Loader) shelvesOf(ctx context.Context, archive int) (*schema.Shelves, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, reply, err := l.send(ctx, l.cluster.Nodes[archive], engine.Request{Method: http.MethodGet, Path: "/network"})
	if err != nil {
		return nil, err
	}
	var network struct{ Shelves *schema.Shelves }
	if json.Unmarshal(reply, &network) != nil || network.Shelves == nil {
		return nil, fmt.Errorf("/network gave %d: %.400s", status, reply)
	}
	return network.Shelves, nil
}

// awaits is empty once an archive has adopted, sketched and folded the segments of all its shelves.
func (l *Loader) awaits(archive int, s *schema.Shelves) string {
	switch {
	case s.ShelvedRecords < l.corpus.Members[archive].Size || s.Offered > 0:
		return "pieces"
	case s.Unavailable > 0:
		return "lost pieces"
	case s.AnyWord:
		return "its fold"
	case s.Unsketched > 0:
		return "sketches"
	}
	return ""
}

// awaitAdoption returns once an archive that is built is ready, or has stalled.
func (l *Loader) awaitAdoption(ctx context.Context, archive int) error {
	name, size := l.cluster.Nodes[archive].Archive, l.corpus.Members[archive].Size
	if !l.onShelves(archive) {
		return l.awaitOffers(ctx, archive)
	}
	for adopted, since := int64(0), time.Now(); ctx.Err() == nil; clock.Sleep(ctx, time.Second/2) {
		switch s, err := l.shelvesOf(ctx, archive); {
		case err != nil && time.Since(since) > patience:
			return fmt.Errorf("%s: %w", name, err)
		case err != nil:
		case l.awaits(archive, s) == "":
			return nil
		case s.ShelvedRecords > adopted:
			adopted, since = s.ShelvedRecords, time.Now()
		case s.HeadRecords > 0 && s.ShelvedRecords < size || time.Since(since) > shelver.LoadPatience:
			return fmt.Errorf("%s still awaits %s. It has adopted %d of %d records, and has %d others, of which it must have none. %s",
				name, l.awaits(archive, s), s.ShelvedRecords, size, s.HeadRecords, strings.Join(slices.Concat(s.Problems, []string{"See its log"}), ". "))
		}
	}
	return ctx.Err()
}
