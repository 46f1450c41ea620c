package datafile

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// layout says which columns give each part of a record. An empty name means none.
type layout struct {
	hasAccess bool // some column says who may see its row

	id       string
	idNamed  bool // by a flag: it beats a Feature's own, and every row needs one
	times    timeLayout
	position positionLayout
	numbers  numberLayout
	textParts
	textNamed bool // by a flag: no other column is marked as text
	// zoneColumns are no text, or "new york" would find every row in that zone.
	zoneColumns map[string]bool
	wordColumns map[string]bool
	// codes says of a column whether its numbers are text. Wholes are those that may yet turn out so.
	codes  map[string]bool
	wholes columnSigns

	// hasTimeColumn says which of stacTimeNames the file has as columns.
	hasTimeColumn [len(stacTimeNames)]bool
	// order is that of day and month, as far as the flags and the first rows show it in any column.
	order dates.Order

	commaIsFree  bool // the table is separated by something else, so 1,250 may have a fraction
	decimalComma bool
	exported     bool // the table is one that export wrote
}

// textParts are the columns that give a record's text and tags.
type textParts struct {
	title, keywords, instruments string
	text                         []string
}

// partsOf returns the parts of one row. An object's own title, description and tags beat those that were chosen by other rows, unless a flag names them.
func (p textParts) partsOf(it *item, o *Options) textParts {
	has := func(name string) bool { f := it.columns.get(name); return f.json != "" && f.text != "" }
	if o.Title == "" && p.title != "title" && has("title") {
		p.title = "title"
	}
	if o.Keywords == "" && p.keywords != "keywords" && has("keywords") {
		p.keywords = "keywords"
	}
	if o.Instruments == "" && p.instruments != "instruments" && has("instruments") {
		p.instruments = "instruments"
	}
	if len(o.Text) == 0 && !slices.Contains(p.text, "description") && has("description") {
		p.text = []string{"description"}
	}
	return p
}

func (im *File) chooseLayout(ctx context.Context, s *sample) (err error) {
	o, l := &im.options, &im.layout
	t, isTable := im.format.(*table)
	if isTable {
		if err := t.checkHeader(s, o); err != nil {
			return err
		}
	}
	l.hasAccess = slices.ContainsFunc(s.names, bearsOnAccess)
	s.names = slices.DeleteFunc(slices.Clone(s.names), sources.IsAccess) // an embargo is not the record's time
	if l.id, err = im.chooseID(ctx, s); err != nil {
		return err
	}
	l.idNamed, l.textNamed = o.ID != "" && l.id != "", len(o.Text) > 0
	if err := l.checkWrapper(s, o); err != nil {
		return err
	}
	if err := l.times.choose(s, o, l.id, func() *dates.Evidence { return &im.survey().times }); err != nil {
		return err
	}
	if err := l.position.choose(s, o, im.survey); err != nil {
		return err
	}
	if isTable {
		if err := t.checkLabelsOfPosition(s, &l.position); err != nil {
			return err
		}
	}
	l.exported = s.isExported()
	l.chooseText(s, o, isTable)
	for i, name := range stacTimeNames {
		l.hasTimeColumn[i] = slices.Contains(s.names, name)
	}
	var proof OrderProof
	for _, it := range s.items {
		for _, f := range it.columns {
			proof.addText(f.text)
		}
	}
	l.order = cmp.Or(o.Order, proof.Order)
	l.wordColumns, l.zoneColumns = wordColumns(s), map[string]bool{}
	for _, name := range s.filter(namesZones) {
		l.zoneColumns[name] = true
	}
	l.commaIsFree = isTable && t.delimiter != ','
	if isTable {
		im.chooseNumbers(s, t)
	}
	return im.chooseCodes(ctx, s)
}

func hasComma(text string) bool { return strings.Contains(text, ",") }

func (l *layout) chooseText(s *sample, o *Options, isTable bool) {
	l.title, l.text = cmp.Or(o.Title, s.find(titleNames, nil)), o.Text
	l.instruments = cmp.Or(o.Instruments, s.find(instrumentNames, nil))
	if len(o.Text) > 0 { // keywords are searched as text, and the user has said what is
		l.keywords = cmp.Or(o.Keywords, s.find("keywords", nil))
		return
	}
	l.keywords = cmp.Or(o.Keywords, s.find(keywordNames, nil))
	if (!isTable || l.exported) && slices.Contains(s.names, "description") {
		l.text = []string{"description"}
		return
	}
	for wanted := range strings.FieldsSeq(textNames) {
		l.text = append(l.text, s.filter(func(name string) bool {
			return strings.HasSuffix(key(name), wanted) && name != l.title && name != record.TextProperty
		})...)
	}
	if len(l.text) == 0 && !s.hasMember("stac_version") {
		used := append(l.times.columns(), l.id, l.position.lon.degrees, l.position.lat.degrees, l.position.shape, l.title, l.keywords, l.instruments, record.SourceProperty)
		l.text = s.filter(func(name string) bool { return !slices.Contains(used, name) && s.share(name, isProse) > 0.5 })
	}
}

func isProse(text string) bool {
	return strings.Contains(text, " ") && strings.IndexFunc(text, unicode.IsLetter) == 0
}

// Choice is one decision about how to read the file.
type Choice struct{ Part, Source string }

func (im *File) describe(s *sample) []Choice {
	l := &im.layout
	if len(s.items) == 0 && s.served > 0 {
		return []Choice{{"format", im.format.String() + "; records that a node has served, taken as they are"}}
	}
	id, position := cmp.Or(l.id, "made from each row's content (--id names a column)"), l.position.String()
	if s.hasMember("id") && !l.idNamed {
		id = "each feature's own"
	}
	if s.hasMember("geometry") && !l.position.pointNamed {
		position = "each feature's geometry"
	}
	if position == "" && slices.ContainsFunc(s.items, func(it item) bool { g, _ := it.bareGeometry(); return g != "" }) {
		position = "each geometry"
	}
	if column := im.options.PlaceColumn; column != "" {
		position = join(", or else ", position, "the place in "+column)
	}
	text := strings.Join(l.text, ", ")
	if !l.textNamed {
		text = join(", and ", text, "every other column of text")
	}
	choices := []Choice{
		{"format", im.format.String()},
		{"id", id},
		{"time", l.times.String()},
		{"position", cmp.Or(position, "none (--lon and --lat name columns)")},
		{"title", cmp.Or(l.title, "none (--title names a column)")},
		{"text", text},
		{"keywords", l.keywords},
		{"instruments", l.instruments},
	}
	if l.decimalComma {
		choices = append(choices, Choice{"numbers", "with decimal commas"})
	}
	return slices.DeleteFunc(choices, func(c Choice) bool { return c.Source == "" })
}

// join leaves out empty parts.
func join(separator string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), separator)
}
