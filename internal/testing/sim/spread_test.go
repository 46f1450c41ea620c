package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// stopped returns how many of some nodes take no write, 15 s after all the others have crashed at once.
func stopped(t *testing.T, w *World, stays func(*Node) bool) (count int) {
	for _, n := range w.Nodes {
		if !stays(n) {
			n.Crash()
		}
	}
	w.Advance(15 * time.Second)
	var writes []*Write
	for _, n := range w.Nodes {
		if stays(n) {
			writes = append(writes, n.Write(Put("a", "erosion", nil, 1)))
		}
	}
	if w.Advance(5 * time.Second); w.Err() != nil {
		t.Fatal(w.Err())
	}
	return len(slices.DeleteFunc(writes, func(write *Write) bool { return write.acked != never }))
}

func TestTheLossOfARegionStopsNoOtherMember(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		w := New(1, 16)
		for i, n := range w.Nodes {
			if named {
				n.Region = fmt.Sprint([]string{"Coast ", "coast  "}[i/8], i%4)
			}
			n.Start()
		}
		w.Advance(2 * time.Minute)
		count := stopped(t, w, func(n *Node) bool { return n.ID%4 != 0 })
		if t.Logf("with regions named %v, %d of 12 stop", named, count); (count == 0) != named {
			t.Fail()
		}
	}
}

func TestServersWriteOnWhenAllOfficesGoOffAtOnce(t *testing.T) {
	t.Parallel()
	for _, ranADay := range []bool{false, true} {
		s, server := tell(t, "found size=13"), func(n *Node) bool { return n.ID < 5 }
		for _, n := range s.Nodes {
			if ranADay {
				n.Skew = 25 * time.Hour
				s.mostSkew = n.Skew
			}
		}
		for _, n := range s.Nodes[5:] {
			n.Kill()
			n.Start()
			s.Await(time.Minute, n.Ready)
		}
		s.Advance(3 * time.Minute)
		count := stopped(t, s.World, server)
		if t.Logf("with servers that have run for a day %v, %d of 5 stop", ranADay, count); (count == 0) != ranADay {
			t.Fail()
		}
	}
}
