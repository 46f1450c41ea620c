package hiddentest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// levels has a visibility and an embargo, each as an index in its row of spellings, or as unsaid.
type levels [2]int

const unsaid = -1

var (
	names     = [2]string{"tidewater:visibility", "tidewater:embargo_until"}
	spellings = [2][]string{{"public", "members", "own"}, {"2020-01-01", "2080-01-01", "2090-01-01"}}
	silent    = levels{unsaid, unsaid}
)

func stricter(a, b levels) levels { return levels{max(a[0], b[0]), max(a[1], b[1])} }

func (l levels) or(other levels) levels {
	for i := range l {
		if l[i] == unsaid {
			l[i] = other[i]
		}
	}
	return l
}

func (l levels) spelled(i int) string { return append([]string{""}, spellings[i]...)[l[i]+1] }

func (l levels) flags() (flags []string) {
	for i, flag := range []string{"--visibility", "--embargo-until"} {
		if l[i] != unsaid {
			flags = append(flags, flag, strings.Replace(l.spelled(i), spellings[1][0], "none", 1))
		}
	}
	return flags
}

// modelled is a record as docs/hidden.md describes it.
type modelled struct {
	source   string
	own, set levels
}

func (r modelled) holds() levels { return stricter(r.own, r.set) }

// archive is a node, and what it should hold.
type archive struct {
	node
	records map[string]modelled
	// guards has, by source, the strictest own values that its records have had.
	guards map[string]levels
}

// holdsBack checks that each of a source's new rows is at least as hidden as its guard wants where its cells say nothing, and publishes them.
func (a archive) holdsBack(source, storedAs string, added map[string]levels) {
	a.t.Helper()
	for id, cells := range added {
		got := levelsIn(gjson.Get(a.write(http.StatusOK, http.MethodGet, "/items/"+id, ""), "properties"))
		if least := cells.or(a.guards[source]); stricter(got, least) != got {
			a.t.Fatalf("the new record %s has %v, and not at least %v", id, got, least)
		}
	}
	a.publish(storedAs)
}

// newAmong returns those of some rows whose ids no record has.
func (a archive) newAmong(rows map[string]levels) map[string]levels {
	added := maps.Clone(rows)
	maps.DeleteFunc(added, func(id string, _ levels) bool { _, has := a.records[id]; return has })
	return added
}

func levelsIn(properties gjson.Result) (got levels) {
	for i, name := range names {
		until, _, _ := strings.Cut(properties.Get(name).Str, "T")
		got[i] = max(slices.Index(spellings[i], until), 0)
	}
	return got
}

func (a archive) remembered(source string) (set levels) {
	for _, r := range a.records {
		if r.source == source {
			set = stricter(set, r.set)
		}
	}
	return set
}

// take is the model of an import.
func (a archive) take(source string, given levels, rows map[string]levels) {
	for id, r := range a.records {
		if r.source == source {
			a.records[id] = modelled{source, r.own, stricter(r.set, given)}
		}
	}
	remembered := a.remembered(source)
	for id, cells := range rows {
		r := a.records[id]
		if r.source != source {
			r = modelled{source, r.holds(), remembered}
		}
		a.records[id] = modelled{source, cells.or(r.own), given.or(r.set)}
	}
}

// compare checks each record's values, and what each kind of reader finds.
func (a archive) compare(other node) {
	a.t.Helper()
	for _, r := range a.records {
		a.guards[r.source] = stricter(a.guards[r.source], r.own)
	}
	for _, reader := range []struct {
		at    node
		token string
		level int
	}{{a.node, a.Token, 2}, {a.node, "", 0}, {other, other.Token, 1}, {other, "", 0}} {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(a.records)), func(id string) bool {
			holds := a.records[id].holds()
			return reader.level < 2 && (holds[0] > reader.level || holds[1] > 0)
		})
		clustertest.Eventually(a.t, "a search is complete", func() bool {
			found := reader.at.sees(a.node, reader.token)
			for id, properties := range found {
				if !slices.Contains(want, id) || levelsIn(properties) != a.records[id].holds() {
					a.t.Fatalf("a reader of level %d finds %s in %s as %s, and it should be %+v", reader.level, id, a.Archive, properties, a.records[id])
				}
			}
			if found != nil && len(found) != len(want) {
				a.t.Fatalf("a reader of level %d finds only %d of %v in %s", reader.level, len(found), want, a.Archive)
			}
			return found != nil
		})
	}
}

// play makes random changes to a boat, forwards those to a shore, and imports its exports at a library.
type play struct {
	*rand.Rand
	boat, shore, library archive
	step                 int
	followed             map[string]levels
}

func (p *play) anyLevels() levels { return levels{max(p.IntN(7)-4, unsaid), max(p.IntN(9)-6, unsaid)} }

// anyID returns that of a record that no followed source writes.
func (p *play) anyID(a archive) string {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(a.records)), func(id string) bool { return a.records[id].source == "followed" })
	return ids[p.IntN(len(ids))]
}

func (p *play) anySource() string { return fmt.Sprint("s", p.IntN(3)) }

func (p *play) table(name string, rows map[string]levels) string {
	lines := []string{"id,date,lat,lon,title," + names[0] + "," + names[1]}
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		lines = append(lines, fmt.Sprintf("%s,2024-05-01,37,-76,site %[1]s,%s,%s", id, rows[id].spelled(0), rows[id].spelled(1)))
	}
	return p.boat.file(name, strings.Join(lines, "\n")+"\n")
}

func (p *play) load() string {
	source, given, rows, args := p.anySource(), p.anyLevels(), map[string]levels{}, []string{"--replace"}
	for _, id := range slices.Sorted(maps.Keys(p.boat.records)) {
		if p.boat.records[id].source == source && p.IntN(5) > 0 {
			rows[id] = silent
		}
	}
	for range 3 {
		rows[fmt.Sprint("r", p.IntN(25))] = p.anyLevels()
	}
	if p.IntN(3) == 0 {
		given = levels{}
	}
	table := p.table("table.csv", rows)
	if r := p.boat.tryLoad(slices.Concat(args, given.flags(), []string{"--dry-run", "--source", source, table})...); strings.Contains(r.Stderr, "Say who may see them") {
		given = given.or(levels{})
	}
	added := p.boat.newAmong(rows)
	if p.boat.take(source, given, rows); p.IntN(3) == 0 {
		args = append(args, "--sync", "--delete-many")
		maps.DeleteFunc(p.boat.records, func(id string, r modelled) bool { _, has := rows[id]; return r.source == source && !has })
	}
	p.boat.load(0, "", slices.Concat(args, given.flags(), []string{"--source", source, table})...)
	p.boat.holdsBack(source, source, added)
	return fmt.Sprint("import ", source, args, given, rows)
}

func (p *play) patch(a archive) string {
	id, i := p.anyID(a), p.IntN(2)
	r := a.records[id]
	r.own[i] = max(p.IntN(4)-1, 0)
	a.records[id] = r
	a.patch(id, names[i], r.own.spelled(i))
	a.patch(id, "note", "checked")
	return fmt.Sprint("patch at ", a.Archive, " ", id, r)
}

func (p *play) move() string {
	id, source := p.anyID(p.boat), p.anySource()
	p.boat.take(source, silent, map[string]levels{id: silent})
	p.boat.patch(id, "tidewater:source", source)
	return "move " + id + " to " + source
}

// put writes a record back as it was read, which changes nothing, or with no word of who may see it.
func (p *play) put() string {
	id := p.anyID(p.boat)
	body, r := p.boat.write(http.StatusOK, http.MethodGet, "/items/"+id, ""), p.boat.records[id]
	if p.IntN(2) == 0 {
		body = strings.NewReplacer(`"tidewater:source"`, `"tidewater:source"`, `"tidewater:`, fmt.Sprintf(`"tidewater:was%d_`, p.step)).Replace(body)
		p.boat.records[id] = modelled{r.source, levels{}, r.set}
	}
	p.boat.write(http.StatusOK, http.MethodPut, "/items/"+id, body)
	return "put " + id
}

func (p *play) forward() string {
	_, source, _ := strings.Cut(clustertest.MustRun(p.boat.t, "forward", "--dir", p.boat.folder, "--to", p.shore.URL, "--token", p.shore.Token), "as the source ")
	rows := map[string]levels{}
	for id := range p.boat.records {
		rows[id] = silent
	}
	p.shore.holdsBack("boat", strings.TrimSuffix(source, ".\n"), p.shore.newAmong(rows))
	maps.DeleteFunc(p.shore.records, func(id string, _ modelled) bool { _, has := p.boat.records[id]; return !has })
	for id, r := range p.boat.records {
		p.shore.records[id] = modelled{"boat", p.shore.records[id].own, r.holds()}
	}
	return "forward"
}

func (p *play) export() string {
	name, given, rows := fmt.Sprint("e", p.step), p.anyLevels(), map[string]levels{}
	path := filepath.Join(p.boat.work, name+[]string{".ndjson", ".geojson", ".csv"}[p.IntN(3)])
	clustertest.MustRun(p.boat.t, "export", "--url", p.boat.URL, "--token", p.boat.Token, "--archive", p.boat.Archive, "-o", path)
	for id, r := range p.boat.records {
		rows[name+id] = r.holds()
	}
	for _, given := range []levels{given, silent, {}} {
		p.library.load(0, "", append(given.flags(), "--source", name, "--id-prefix", name, path)...)
		p.library.take(name, given, rows)
		p.library.publish(name) // an earlier export has most of its rows
		p.library.compare(p.boat.node)
	}
	return fmt.Sprint("export ", path, given)
}

// follow adds a row, by which the test knows that the table has been read, and changes another.
func (p *play) follow() string {
	newest := fmt.Sprint("f", len(p.followed))
	p.followed[fmt.Sprint("f", p.IntN(len(p.followed)))] = p.anyLevels()
	p.followed[newest] = p.anyLevels()
	p.table("followed.csv", p.followed)
	added := p.boat.newAmong(p.followed)
	p.boat.take("followed", levels{1, unsaid}, p.followed)
	clustertest.Eventually(p.boat.t, "the source is read", func() bool { return p.boat.sees(p.boat.node, p.boat.Token)[newest].Exists() })
	p.boat.holdsBack("followed", "followed", added)
	return fmt.Sprint("follow ", p.followed)
}

func TestEveryRecordHasTheStricterOfItsOwnValueAndItsSources(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3})
	at := func(i int) archive { return archive{nodeOf(t, c, i), map[string]modelled{}, map[string]levels{}} }
	p := &play{Rand: rand.New(rand.NewPCG(1, 2)), boat: at(0), shore: at(1), library: at(2), followed: map[string]levels{"f0": silent}}
	p.boat.follow("followed", p.table("followed.csv", p.followed), `visibility = "members"`)
	c.Up()
	patchBoat, patchShore := func() string { return p.patch(p.boat) }, func() string { return p.patch(p.shore) }
	first := []func() string{p.follow, p.load, p.forward}
	moves := append([]func() string{p.load, p.load, p.load, p.load, patchBoat, patchBoat, patchBoat, patchShore, p.move, p.put, p.export}, first...)
	for p.step = range 80 {
		move := moves[p.IntN(len(moves))]
		if p.step < len(first) {
			move = first[p.step]
		}
		t.Log(p.step, move())
		p.boat.compare(p.shore.node)
		p.shore.compare(p.library.node)
	}
}
