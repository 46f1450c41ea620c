package sourcetest

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// ledger is a source that changes, or fails, before each of its first replies. Its site's lock guards it.
type ledger struct {
	random  *rand.Rand
	titles  map[string]string // by id; none comes back once it is deleted
	changes int               // that are still to come
	deletes int               // that may still come
}

func (l *ledger) ids() []string { return slices.Sorted(maps.Keys(l.titles)) }

func (l *ledger) answer(w http.ResponseWriter, r *http.Request) {
	dies := false
	if l.changes > 0 {
		l.changes--
		switch id := l.ids()[l.random.IntN(len(l.titles)-1)]; l.random.IntN(4) { // the last row stays, since a cut would explain its loss
		case 0:
			if l.deletes--; l.deletes >= 0 {
				delete(l.titles, id)
			}
		case 1:
			l.titles[fmt.Sprint("a", l.changes)] = "new"
		case 2:
			l.titles[id] = fmt.Sprint("edit", l.changes)
		default:
			dies = true
		}
	}
	var features, lines []string
	for _, id := range l.ids() {
		features = append(features, strings.NewReplacer("r#", id, "Tern", l.titles[id]).Replace(feature))
		lines = append(lines, id+",2024,"+l.titles[id]+"\n")
	}
	switch {
	case r.URL.Path == "/pages" && dies:
		http.NotFound(w, r)
	case r.URL.Path == "/pages":
		writePage(w, r, features)
	case dies:
		lines = lines[:len(lines)-1-l.random.IntN(5)]
		fallthrough
	default:
		fmt.Fprint(w, "id,date,title\n", strings.Join(lines, ""))
	}
}

func TestSourcesThatChangeAtRandomLoseNoRow(t *testing.T) {
	t.Parallel()
	t.Run("with delete_many", func(t *testing.T) { followAtRandom(t, true, math.MaxInt) })
	// That setting implies whole. Without it, only up to ten deletes are sure to be no large share.
	t.Run("with every guard", func(t *testing.T) { followAtRandom(t, false, 10) })
}

func followAtRandom(t *testing.T, deleteMany bool, deletes int) {
	t.Parallel()
	const changes = 60
	l := &ledger{random: rand.New(rand.NewPCG(1, 2)), titles: map[string]string{}, deletes: deletes}
	for i := range 45 {
		l.titles[fmt.Sprint("r", 10+i)] = "first"
	}
	a, s, names := newArchive(t), newSite(t, ""), []string{"pages", "table"}
	s.set(l.answer)
	for _, name := range names {
		a.set("[[source]]\nname = %q\nid_prefix = %[1]q\nevery = '1s'\ndelete_many = %t\nurl = '%s/%[1]s'", name, deleteMany, s.url)
	}
	// now returns the source's rows, and how many changes are left once more are added.
	now := func(more int) (map[string]string, int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		l.changes += more
		return maps.Clone(l.titles), l.changes
	}
	equal := func() bool {
		want, _ := now(0)
		for i, name := range names {
			got := map[string]string{}
			for id, r := range a.records(name) {
				got[strings.TrimPrefix(id, name)] = r.Get("properties.title").Str
			}
			if !maps.Equal(got, want) || a.state(i).Failing {
				return false
			}
		}
		return true
	}
	watchUntil := func(left int) {
		clustertest.Eventually(t, "the changes", func() bool {
			held := a.records("")
			rows, changes := now(0)
			for id := range rows {
				for _, name := range names {
					if id[0] == 'r' && !held[name+id].Exists() {
						t.Fatalf("%s has lost %s, which the source always had", name, id)
					}
				}
			}
			return changes <= left
		})
	}
	a.Up()
	clustertest.Eventually(t, "the first reads", equal)
	now(changes)
	watchUntil(changes / 2)
	a.Kill(0)
	a.Up()
	watchUntil(0)
	clustertest.Eventually(t, "each copy equals its source", equal)
}
