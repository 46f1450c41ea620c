package cells_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry/entrytest"
)

func TestAnAreaTouchesTheSquaresOfEveryBoxThatItMeets(t *testing.T) {
	rng, apart := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		search, footprint := entrytest.Box(rng), entrytest.Box(rng)
		r := wire.NewReader(entrytest.Area(search).Append(nil))
		area, squares := cells.ReadArea(&r, nil), cells.AppendSquares(nil, footprint)
		touches := func(s cells.Square) bool {
			if area.TouchesAny(s, s+1) != (area.InTile(s.Tile())>>(s%64)&1 != 0) {
				t.Fatalf("%v has square %x only as a range, or only in its tile", search, s)
			}
			return area.TouchesAny(s, s+1)
		}
		switch at := slices.IndexFunc(squares, touches); {
		case r.Done() != nil || at < 0 && search.Intersects(footprint):
			t.Fatalf("%v misses %v", search, footprint)
		case at < 0:
			apart++
		case !touches(squares[at].Wider()):
			t.Fatalf("%v misses the square around %v", search, footprint)
		}
	}
	if apart < 15_000 {
		t.Errorf("only %d of 20,000 were told apart", apart)
	}
}
