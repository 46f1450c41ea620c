package manifest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
)

// vault is a publisher over a real store.
type vault struct {
	t     *testing.T
	disk  vfs.FS
	files vfs.FS
	now   clock.Instant
	store *store.Store
	*Publisher
}

func newVault(t *testing.T) *vault {
	v := &vault{t: t, disk: vfs.NewMem(), files: vfs.NewMem(), now: clock.Instant{Wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro(), Mono: time.Hour}}
	v.open()
	return v
}

func (v *vault) ok(err error) {
	if v.t.Helper(); err != nil {
		v.t.Fatal(err)
	}
}

func (v *vault) open() {
	if v.store != nil {
		v.ok(v.store.Close())
	}
	now := func() clock.Instant { return v.now }
	s, err := store.Open(store.Config{FS: v.disk, Clock: now})
	v.ok(err)
	v.store, v.Publisher = s, OpenPublisher(Config{
		FS: v.files, Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Entropy: rand.NewChaCha8([32]byte{}), Clock: now,
		Snapshot: func() Snapshot { return s.Snapshot() }, Wake: func() {}, WakeMaintain: func() {},
	}, v.now)
	v.Start(1)
}

func (v *vault) in(d time.Duration) record.Time { return record.Time(v.now.Add(d).Wall) }

// site returns a record with a place, a year, a word, a keyword and a property that only its number has.
func site(id string, n int, visibility string, embargo record.Time) *record.Record {
	access := ""
	if visibility != "" {
		access = fmt.Sprintf(`,%q:%q`, record.VisibilityProperty, visibility)
	}
	if embargo != 0 {
		access += fmt.Sprintf(`,%q:%q`, record.EmbargoProperty, embargo)
	}
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%d,10]},`+
		`"properties":{"datetime":"%d-01-01T00:00:00Z","title":"site%d","keywords":["k%[4]d"],"p%[4]d":1%s}}`, id, 5*n-170, 1950+n, n, access))
	if err != nil {
		panic(err)
	}
	return r
}

func sites(count, n int, visibility string, embargo record.Time) (records []*record.Record) {
	for i := range count {
		records = append(records, site(fmt.Sprint(n, "-", i), n, visibility, embargo))
	}
	return records
}

func (v *vault) write(records ...*record.Record) {
	var ops []store.Op
	for _, r := range records {
		ops = append(ops, store.Op{Record: r})
	}
	defer v.Widen(records)()
	_, err := v.store.Apply(ops)
	v.ok(err)
}

func (v *vault) lapse() {
	_, err := v.store.Apply([]store.Op{store.LapseOp()})
	v.ok(err)
}

// run lets some seconds pass, and returns the manifest as another member gets it.
func (v *vault) run(seconds int) *Manifest {
	var release Release
	for range seconds {
		v.now = v.now.Add(time.Second)
		for _, step := range []func() (bool, error){v.store.Tidy, func() (bool, error) { return v.Maintain(v.now) }} {
			for more := true; more; {
				var err error
				more, err = step()
				v.ok(err)
			}
		}
		release, _ = v.Tick(v.now)
	}
	head, err := ReadAuthenticated(release.Manifest.Bytes())
	v.ok(err)
	m, err := Assemble(head, nil, release.Manifest.AppendSince(nil, nil))
	v.ok(err)
	return m
}

// traces returns the conditions on a site's number by which a manifest does not rule its owner out for a reader.
func (v *vault) traces(m *Manifest, n int, reader property.Audience) (found string) {
	r := site("any", n, "", 0)
	region, _ := geo.NewRegion(r.Shape)
	word, _ := query.ParseText(fmt.Sprint("site", n))
	filter, _ := cql2.Text(fmt.Sprintf("p%d = 1", n))
	var atlas Atlas
	atlas.Draw(nil, m)
	for i, q := range []*query.Query{query.Intersecting(region), query.Overlapping(r.Span), query.AnyTag(r.Tags...), filter, word} {
		if p := NewPruner(q, query.Page{}).For(reader, v.in(0)); p.Sift(&atlas, nil).Of(m.Owner) == None {
			if j := p.Judge(m, v); !j.RuledOut() && j.Bound() >= query.Newest.Rank(r.Sort) {
				found += "atkpw"[i : i+1]
			}
		}
	}
	return found
}

func (v *vault) wantTraces(m *Manifest, n int, reader property.Audience, want string) {
	if v.t.Helper(); v.traces(m, n, reader) != want {
		v.t.Errorf("a reader of %v finds site %d by %q, not by %q", reader, n, v.traces(m, n, reader), want)
	}
}

const everyTrace = "atkpw"

func TestOwnRecordsLeaveAManifestAsItWouldBeWithoutThem(t *testing.T) {
	with, without := newVault(t), newVault(t)
	compare := func(when string) {
		a, b := with.run(30), without.run(30)
		for _, tag := range []wire.Tag{partCells, partLog, partSteps, partTags, partNewest, partOpen, partProperties, partUntil, partMembers} {
			if !a.samePart(b, tag) {
				t.Errorf("%s, part %d differs", when, tag/wire.Field)
			}
		}
		if a.Records != b.Records || a.MeanWords() != b.MeanWords() || a.gaps != b.gaps || a.lull != b.lull || with.words.stack.weight().records != without.words.stack.weight().records {
			t.Errorf("%s, the heads or the tiers differ: %+v and %+v", when, a.Head, b.Head)
		}
	}
	for n, count := range []int{1, 3, 100, 4000, 1, 20} {
		shared := slices.Concat(sites(count, 3*n, "", 0), sites(count, 3*n+1, "members", 0))
		with.write(sites(count, 40+n, "own", with.in(time.Second))...)
		with.write(slices.Concat(shared, sites(count, 3*n+2, "own", 0))...)
		without.write(shared...)
		compare(fmt.Sprint("after write ", n))
	}
	with.open()
	without.open()
	compare("after a restart")
	m := with.run(1)
	with.wantTraces(m, 9, property.Public, everyTrace)
	with.wantTraces(m, 10, property.Public, "")
	with.wantTraces(m, 10, property.Members, everyTrace)
	with.wantTraces(m, 11, property.Members, "w")
	for n, want := range map[int]bool{11: false, 30: true} {
		p := NewPruner(query.Overlapping(site("any", n, "", 0).Span), query.Page{}).For(property.Own, 0)
		if with.JudgeSelf(p).RuledOut() != want || with.JudgeOwn(p).RuledOut() != want {
			t.Errorf("the archive's own machines misjudge site %d", n)
		}
	}
}

func TestAManifestRulesNothingOutFromAnEmbargosEndUntilItCoversTheRecord(t *testing.T) {
	for _, count := range []int{1, 10_000} {
		v := newVault(t)
		v.write(slices.Concat(sites(20_000, 1, "", 0), sites(count, 2, "", v.in(time.Minute)), sites(1, 3, "members", v.in(time.Hour)))...)
		m := v.run(30)
		v.wantTraces(m, 2, property.Members, "")
		v.now = v.now.Add(time.Minute)
		v.wantTraces(m, 2, property.Public, everyTrace)
		v.lapse()
		for range 2 { // the tier in a file was built before the lapse
			m = v.run(30)
			v.wantTraces(m, 2, property.Public, everyTrace)
			v.wantTraces(m, 3, property.Members, "")
			v.open()
		}
		v.now = v.now.Add(time.Hour)
		v.wantTraces(v.run(1), 3, property.Public, "")
		v.wantTraces(v.run(1), 4, property.Members, everyTrace)
		v.lapse()
		v.wantTraces(v.run(5), 3, property.Members, everyTrace)
		v.wantTraces(v.run(1), 4, property.Members, "")
	}
}

func TestHidingARecordRidsTheManifestOfIt(t *testing.T) {
	for _, c := range []struct {
		before, beside int
		restart        bool
	}{{5, 0, false}, {5, 0, true}, {5000, 0, false}, {5000, 0, true}, {5000, 3000, false}, {20_000, 0, true}} {
		v := newVault(t)
		v.write(append(sites(c.before, 1, "", 0), site("nest", 2, "", 0), site("wreck", 3, "members", 0))...)
		v.wantTraces(v.run(30), 2, property.Public, everyTrace)
		v.write(append(sites(c.beside, 4, "", 0), site("nest", 2, "own", 0), site("wreck", 3, "members", v.in(time.Hour)))...)
		if c.restart {
			v.open()
		}
		for range 2 {
			m := v.run(60)
			v.wantTraces(m, 1, property.Public, everyTrace)
			v.wantTraces(m, 2, property.Members, "")
			v.wantTraces(m, 3, property.Members, "")
			v.open()
		}
	}
}

// Another id stands for one whose delete the store has forgotten, since neither counts as a hiding.
func TestARecordThatIsHiddenLongAfterItsDeleteLeavesTheOutline(t *testing.T) {
	v := newVault(t)
	v.write(sites(5000, 1, "", 0)...)
	v.run(30)
	v.write(site("nest", 2, "", 0))
	_, err := v.store.Apply([]store.Op{{Kind: store.Delete, ID: "nest"}})
	v.ok(err)
	v.wantTraces(v.run(int(hiddenNarrowing.Seconds())), 2, property.Public, everyTrace)
	v.write(site("forgotten", 2, "own", 0))
	m := v.run(30)
	v.wantTraces(m, 1, property.Public, everyTrace)
	v.wantTraces(m, 2, property.Public, "")
}

// cramped is a disk that takes small writes, and has no room to rewrite a segment.
type cramped struct{ vfs.FS }

func (cramped) Room() int64 { return 0 }

func TestAHiddenRecordLeavesTheManifestThoughItsSegmentCannotBeRewritten(t *testing.T) {
	v := newVault(t)
	v.write(append(sites(5000, 1, "", 0), site("nest", 2, "", 0), site("wreck", 3, "members", 0), site("den", 4, "", 0), site("core", 5, "", v.in(5*time.Minute)))...)
	v.run(30)
	v.disk = cramped{v.disk}
	v.open()
	v.write(site("nest", 2, "own", 0), site("wreck", 3, "own", 0))
	m := v.run(60)
	for n, want := range map[int]string{1: everyTrace, 2: "", 3: "", 4: everyTrace, 5: ""} {
		v.wantTraces(m, n, property.Members, want)
	}
	v.run(240)
	v.write(site("den", 4, "own", 0))
	for range 2 {
		m = v.run(60)
		for n, want := range map[int]string{1: everyTrace, 2: "", 3: "", 4: "", 5: everyTrace} {
			v.wantTraces(m, n, property.Members, want)
		}
		v.open()
	}
}

func TestAProofAboutPublicRecordsDoesNotRuleOutThoseForMembers(t *testing.T) {
	v := newVault(t)
	hidden := site("wreck", 1, "members", 0)
	v.write(append(sites(4000, 30, "", 0), hidden)...)
	m := v.run(30)
	m.listsAll = false // as if it had more words
	word, _ := query.ParseText("site1")
	p := NewPruner(word, query.Page{}).For(property.Members, 0)
	j := p.Judge(m, newVault(t))
	claims := []Claim{{Manifest: m, Judgement: &j}}
	if j.Open == 0 {
		t.Fatal("no proof is wanted")
	}
	reply, err := Prove(nil, p.AppendRequest(nil, claims, NoFloor), v)
	v.ok(errors.Join(err, p.Check(claims, reply)))
	if rank := query.Newest.Rank(hidden.Sort); j.RuledOut() || j.Bound() != rank {
		t.Errorf("the cause is %v and the bound %d, for a match of rank %d", j.Cause, j.Bound(), rank)
	}
}

func TestTheWidestOutlineForMembersFitsItsPart(t *testing.T) {
	v := newVault(t)
	for n := range 400 {
		var records []*record.Record
		for i := range 20 {
			r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d-%d","geometry":{"type":"Point","coordinates":[%d,%d]},"properties":{"datetime":"%d-01-01T00:00:00Z",`+
				`"instruments":["i%[1]d"],"keywords":["k%[1]d"],"%060[6]d":"%[1]d-%[2]d","tidewater:visibility":"members"}}`, n, i, n%360-180, 8*i-80, 1000+n, n/2))
			records = append(records, r)
			v.ok(err)
		}
		if v.write(records...); v.run(1).ForMembers() == nil {
			t.Fatal("the part is missing after write", n)
		}
	}
}

func FuzzHiddenParts(f *testing.F) {
	h := &hidden{until: property.Embargoes{1, 2}}
	h.of[property.Members] = newOutline(0, &summary.OutlineOf(sites(3, 1, "members", 0)).Outline, hiddenCells).cover(0)
	f.Add(appendUntil(nil, h.until), h.membersPart(3))
	f.Fuzz(func(t *testing.T, until, members []byte) {
		head := &Head{placeVersion: summary.PlaceVersion, wordVersion: summary.WordVersion}
		if m, err := nothing.next(head, partsOf([]content{{partUntil, until}, {partMembers, members}}, nothing)); err == nil {
			v := &vault{t: t}
			v.traces(m, 1, property.Members)
			v.wantTraces(m, 1, property.Public, "")
		}
	})
}
