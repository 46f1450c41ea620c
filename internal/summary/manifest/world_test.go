package manifest_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"

	"tidewater/internal/base/wire"
	tokens "tidewater/internal/model/words"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// owner is a publisher, its store and its clock.
type owner struct {
	*manifest.Publisher
	cfg   manifest.Config
	store *manifesttest.Store
	now   clock.Instant
}

func newOwner() *owner {
	o := &owner{store: &manifesttest.Store{}, now: clock.Instant{Wall: 1_800_000_000e6, Mono: time.Second}}
	o.cfg = o.store.Config(7, testKey)
	o.open(1)
	return o
}

func (o *owner) open(incarnation uint64) {
	o.Publisher = manifest.OpenPublisher(o.cfg, o.now)
	o.Start(incarnation)
}

func (o *owner) write(records []*record.Record, deleted ...string) {
	defer o.Widen(records)()
	o.store.Apply(records, deleted...)
}

// run lets time pass as a node would, and returns the last release.
func (o *owner) run(d time.Duration) manifest.Release {
	for end := o.now.Mono + d; ; {
		for must(o.Maintain(o.now)) {
		}
		release, next := o.Tick(o.now)
		if o.now.Mono >= end {
			return release
		}
		o.now = o.now.Add(min(next, end-o.now.Mono))
	}
}

// settle runs until every fold and version that is due has come.
func (o *owner) settle() *manifest.Manifest { return o.run(20 * time.Second).Manifest }

// kept is a keeper's layers.
type kept map[[2]int][]*tier.Slice

func (k kept) Held(owner wire.NodeID, slice int) []*tier.Slice { return k[[2]int{int(owner), slice}] }

// fetch copies and verifies the layers of m that k lacks.
func (k kept) fetch(m *manifest.Manifest, from manifest.Layers) kept {
	for _, listed := range slices.Concat(m.Stack(), m.NextStack()) {
		for slice := range entry.Slices {
			own, at := manifest.SliceNamed(from, m.Owner, slice, &listed.Name), [2]int{int(m.Owner), slice}
			if own == nil || manifest.SliceNamed(k, m.Owner, slice, &listed.Name) != nil {
				continue
			}
			sent, _ := own.Top().AppendSent(nil, 0, own.Top().SentSize())
			below := manifest.SliceNamed(k, m.Owner, slice, &own.Top().Below)
			held := below.With(must(tier.Open(own.Top().Label, sent, below, int(listed.LayerSize))))
			if held.Name != listed.Name {
				panic("the owner's layer is not of the tier that it lists")
			}
			held.Signed.Store(true)
			k[at] = append(k[at], held)
		}
	}
	return k
}

// sent returns how many layers k was sent, and their bytes.
func (k kept) sent() (layers, bytes int) {
	for _, held := range k {
		for _, s := range held {
			layers, bytes = layers+1, bytes+s.Top().SentSize()
		}
	}
	return layers, bytes
}

// pull brings a copy up to m through the bytes that gossip would carry.
func pull(held, m *manifest.Manifest) *manifest.Manifest {
	head := must(manifest.Verify(m.Bytes(), member, roster.Digest{}))
	if held != nil && held.Version+1 == m.Version {
		return must(manifest.Assemble(head, held, m.AppendSince(nil, held)))
	}
	return must(manifest.Assemble(head, held, must(m.AppendDelta(nil, manifest.AppendHave(nil, held)))))
}

func prunerOf(q *query.Query) *manifest.Pruner { return manifest.NewPruner(q, query.Page{}) }

// proved returns the judgement of a planner that holds no layers, with a keeper's help.
func proved(t *testing.T, p *manifest.Pruner, m *manifest.Manifest, keeper manifest.Layers) manifest.Judgement {
	t.Helper()
	j, claims := claimsOf(p, m)
	if err := p.Check(claims, must(manifest.Prove(nil, p.AppendRequest(nil, claims, manifest.NoFloor), keeper))); err != nil {
		t.Fatalf("an honest proof was refused: %v", err)
	}
	return *j
}

// ruledOut reports whether that planner drops m.
func ruledOut(t *testing.T, q *query.Query, m *manifest.Manifest, keeper manifest.Layers) bool {
	t.Helper()
	var atlas manifest.Atlas
	atlas.Draw(nil, m)
	p := prunerOf(q)
	return p.Sift(&atlas, nil).Of(m.Owner) != manifest.None || proved(t, p, m, keeper).RuledOut()
}

// claimsOf returns all that a planner with no layers could ask a keeper to prove.
func claimsOf(p *manifest.Pruner, m *manifest.Manifest) (j *manifest.Judgement, claims []manifest.Claim) {
	j = new(p.Judge(m, kept{}))
	for key := range j.Open.All() {
		claims = append(claims, manifest.Claim{Manifest: m, Judgement: j, Key: key})
	}
	return j, claims
}

func textQuery(text string) *query.Query {
	return query.All(must(query.ParseText(text)))
}

func wordQuery(word string) *query.Query {
	return &query.Query{Op: query.Word, Words: []string{word}}
}

func box(west, south, east, north float64) *geo.Region {
	return must(geo.NewRegion(must(geo.BoxShape(west, south, east, north))))
}

func note(id, text string) *record.Record {
	return &record.Record{ID: id, Text: text, Shape: geo.Point(10, 50), Sort: 1e15, Span: record.Span{Start: 1e15, End: 1e15}}
}

// notes returns n records that each have a word of their own, stem0 to stem(n-1).
func notes(stem string, n int) (records []*record.Record) {
	for i := range n {
		records = append(records, note(fmt.Sprint(stem, i), fmt.Sprint("shore ", stem, i)))
	}
	return records
}

// dice makes records and queries that sit on the edges where summaries go wrong.
type dice struct{ *rand.Rand }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

func (d dice) word() string {
	if d.IntN(4) == 0 { // one that recurs, but seldom
		return fmt.Sprint("w", d.IntN(3000))
	}
	if d.IntN(2) == 0 {
		return pick(d, "a", "tide", "tides", "tidewater", "erosion", "erode", "é", "漂砂漂砂", "marsh")
	}
	letters := make([]byte, 2+d.IntN(9))
	for i := range letters {
		letters[i] = 'a' + byte(d.IntN(26))
	}
	return string(letters)
}

func (d dice) coordinate(limit float64) float64 {
	switch d.IntN(8) {
	case 0:
		return pick(d, -limit, limit, 0)
	case 1: // on a line of the grid
		return float64(d.IntN(int(limit/180*65536)))*360/65536 - limit
	case 2:
		return (2*d.Float64() - 1) * limit
	}
	return pick(d, 11.25, -45.0) + d.NormFloat64()
}

func (d dice) position() string { return fmt.Sprintf("[%v,%v]", d.coordinate(180), d.coordinate(90)) }

func (d dice) shape() geo.Shape {
	a, b, c := d.position(), d.position(), d.position()
	geometry := `{"type":"Point","coordinates":` + a + `}`
	switch d.IntN(40) {
	case 0, 5, 6:
		return nil
	case 1:
		geometry = fmt.Sprintf(`{"type":"LineString","coordinates":[%s,%s]}`, a, b)
	case 2:
		geometry = fmt.Sprintf(`{"type":"MultiPoint","coordinates":[%s,%s,%s]}`, a, b, c)
	case 3:
		geometry = fmt.Sprintf(`{"type":"Polygon","coordinates":[[%s,%s,%s,%s]]}`, a, b, c, a)
	case 4:
		return must(geo.BoxShape(179.5, 10, -179.5, 11))
	}
	return must(geo.ParseGeoJSON([]byte(geometry)))
}

func (d dice) time() record.Time {
	switch d.IntN(12) {
	case 0:
		return pick(d, record.MinTime, record.MaxTime, -1, 0)
	case 2, 3, 4: // about when the owner's clock starts, and on whole seconds or beside them
		return 18e14 + record.Time(d.IntN(900)-200)*1e6 + record.Time(d.IntN(3)-1)
	case 1: // beside a tick of the grid, before or after 1970
		return record.Time(d.Int64N(1e6)-5e5)<<32 - record.Time(d.IntN(2))
	}
	return 16e14 + record.Time(d.Int64N(2e14))
}

func (d dice) span() record.Span {
	a, b := d.time(), d.time()
	if d.IntN(10) > 0 {
		b = a
	}
	return record.Span{Start: min(a, b), End: max(a, b)}
}

func (d dice) tag() string { return fmt.Sprint(d.IntN(pick(d, 4, 9000, 9000))) }

func (d dice) record(id string, words int) *record.Record {
	text := make([]string, words)
	for i := range text {
		text[i] = d.word()
	}
	for i := 1; i < words; i++ {
		text[i] = pick(d, " ", " ", " ", " ", " ", "\n", string(tokens.Also), string(tokens.Then)) + text[i]
	}
	tags := []string{record.InstrumentTerm(d.tag()), record.KeywordTerm(d.tag())}
	r := &record.Record{ID: id, Span: d.span(), Shape: d.shape(), Text: strings.Join(text, ""), Tags: tags[:d.IntN(3)]}
	r.Sort = pick(d, r.Span.Start, r.Span.Start, r.Span.Start, r.Span.End, d.time())
	if d.IntN(2) == 0 { // a crowded place, whose older records are not keyed
		r.Shape = geo.Point(21.25+pick(d, 0, 0.1, 0.25), 21.25)
	}
	var properties string
	for range pick(d, 0, 0, 1, 3) {
		properties += fmt.Sprintf(`,%q:%s`, d.property(), pick(d, "%s", "%s", "[%s,null]", `{"m":%s}`))
		properties = strings.Replace(properties, "%s", d.value(), 1)
	}
	r.HasExtras, r.JSON = properties != "", fmt.Appendf(nil, `{"properties":{"datetime":%q%s}}`, r.Sort, properties)
	return r
}

// property returns a name. A large archive comes to have more than a census lists.
func (d dice) property() string {
	return pick(d, "mag", "kind", "mag", "kind", strings.Repeat("long", 20), fmt.Sprint("p", d.IntN(400)))
}

// value returns JSON, with numbers on the edges of bins and beside them.
func (d dice) value() string {
	number := float64(d.IntN(65)-32) * pick(d, 1, 0.125, 1e-300, 1e17) * pick(d, 1, 1, 1+1e-15, 1-1e-15)
	return pick(d, fmt.Sprint(number), fmt.Sprint(number), fmt.Sprint(d.IntN(2) == 0), `"`+d.time().String()+`"`,
		fmt.Sprintf(`"%s%d"`, pick(d, "Straße", "STRASSE", ""), d.IntN(pick(d, 2, 2, 60))))
}

// filterNear returns CQL2 that mostly tests r's own values.
func (d dice) filterNear(r *record.Record, depth int) string {
	if depth > 0 {
		return fmt.Sprintf("%s(%s %s %s)", pick(d, "", "", "NOT "), d.filterNear(r, d.IntN(depth)), pick(d, "AND", "OR"), d.filterNear(r, d.IntN(depth)))
	}
	name, value := d.property(), gjson.Parse(d.value())
	for key, own := range gjson.GetBytes(r.JSON, "properties").ForEach {
		if d.IntN(3) == 0 || len(own.Raw) > 100 {
			continue
		}
		if name, value = key.Str, own; own.IsObject() {
			name, value = name+".m", own.Get("m")
		} else if own.IsArray() {
			value = own.Get("0")
		}
	}
	literal := strings.ReplaceAll(value.Raw, `"`, "'")
	switch _, err := record.ParseTime(value.Str); {
	case d.IntN(10) == 0:
		return name + pick(d, " IS NULL", " IS NOT NULL")
	case err == nil:
		literal = pick(d, literal, "TIMESTAMP("+literal+")", "DATE("+literal[:11]+"')")
	case value.Type == gjson.String && d.IntN(2) == 0:
		return fmt.Sprintf(pick(d, "CASEI(%s) = CASEI(%s)", "%s ILIKE %s", "%s LIKE %s", "%s IN ('other', %s)"), name, literal)
	}
	return name + pick(d, "=", "=", "<=", ">=", "<>", "<", ">") + literal
}

// text returns a random tree whose leaves are mostly taken from words.
func (d dice) text(words []string, depth int) *query.Query {
	if depth > 0 && d.IntN(3) > 0 {
		t := &query.Query{Op: pick(d, query.And, query.Or, query.Not)}
		for len(t.Kids) == 0 || t.Op != query.Not && (len(t.Kids) < 2 || d.IntN(3) == 0) {
			t.Kids = append(t.Kids, d.text(words, depth-1))
		}
		return t
	}
	if len(words) == 0 || d.IntN(3) == 0 {
		words = []string{d.word(), d.word()}
	}
	i := d.IntN(len(words))
	switch letters := []rune(words[i]); d.IntN(4) {
	case 2: // stemmed, and typed in another form than the record has
		typed := []string{pick(d, tokens.Forms(words[i])...), pick(d, tokens.Forms(words[(i+1)%len(words)])...)}
		languages := tokens.English
		if i%2 == 1 { // often more forms than a pruner has keys
			languages = tokens.KnownLanguages()
		}
		stemmed, _ := (&query.Reading{Stem: languages}).Parse(query.AnyPhrase([]string{strings.Join(typed[:1+d.IntN(2)], " ")}))
		return stemmed
	case 0:
		return &query.Query{Op: query.Prefix, Words: []string{string(letters[:1+d.IntN(len(letters))])}}
	case 1:
		return &query.Query{Op: query.Phrase, Words: []string{words[i], words[(i+pick(d, 1, 1, 1, 2, 3))%len(words)], words[(i+2)%len(words)]}[:pick(d, 2, 2, 3)]}
	}
	return &query.Query{Op: query.Word, Words: words[i : i+1]}
}

// queryNear returns a query that r is likely to match, and only just.
func (d dice) queryNear(r *record.Record) *query.Query {
	q := query.Parts{Span: record.AllTime}
	if d.IntN(2) == 0 {
		q.Rest = append(q.Rest, d.text(slices.Collect(r.Words()), d.IntN(5)))
	}
	if d.IntN(2) == 0 {
		q.Span = pick(d, record.Span{Start: r.Span.End, End: record.MaxTime},
			record.Span{Start: record.MinTime, End: r.Span.Start}, record.Span{Start: r.Span.End, End: r.Span.End},
			record.Span{Start: r.Span.Start, End: r.Span.Start})
	}
	if b := r.Shape.Bounds(); !b.Empty() && d.IntN(2) == 0 {
		switch d.IntN(7) {
		case 6: // a bay of many places, or of too many
			west, east, south, north := d.Float64(), d.Float64(), d.Float64(), d.Float64()
			size := pick(d, 0.3, 1, 2, 8)
			q.Intersects = box(max(b.West-size*west, -180), max(b.South-size*south, -90), min(b.East+size*east, 180), min(b.North+size*north, 90))
		case 5: // one of many parts
			parts := fmt.Sprintf("%s,[%v,%v]", strings.Repeat(d.position()+",", 10)+d.position(), b.West, b.North)
			q.Intersects = must(geo.NewRegion(must(geo.ParseGeoJSON([]byte(`{"type":"MultiPoint","coordinates":[` + parts + `]}`)))))
		case 0:
			q.Within = box(b.West, b.South, b.East, b.North)
		case 1:
			q.Intersects = box(b.East, b.South, min(b.East+0.01, 180), b.North)
		case 2:
			q.Intersects = box(b.West, max(b.South-0.01, -90), b.East, b.South)
		case 3:
			q.Intersects = pick(d, box(b.East, b.South, -179.9, b.North), box(179.9, b.South, b.West, b.North))
		case 4:
			q.Intersects, q.Within = must(geo.NewRegion(r.Shape)), box(-180, -90, 180, 90)
		}
	}
	others := func(own string, term func(string) string) (list []string) {
		for i := range pick(d, 0, 1, 1, 70) {
			list = append(list, term(fmt.Sprint(d.word(), i, "x")))
		}
		return append(list, own)
	}
	switch kind := d.IntN(8); {
	case kind == 0 && len(r.Tags) > 0:
		q.Rest = append(q.Rest, query.AnyTag(others(r.Tags[0], record.InstrumentTerm)...))
	case kind == 1 && len(r.Tags) > 1:
		q.Rest = append(q.Rest, query.AnyTag(others(r.Tags[1], record.KeywordTerm)...))
	case kind == 2:
		q.Rest = append(q.Rest, query.AnyID(others(r.ID, strings.ToUpper)...))
	}
	if d.IntN(3) == 0 {
		q.Rest = append(q.Rest, must(cql2.Text(d.filterNear(r, d.IntN(3)))))
	}
	return query.All(append(q.Rest, query.Overlapping(q.Span), query.Intersecting(q.Intersects), query.Inside(q.Within))...)
}
