package record

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/rawjson"
)

// A stored body is a compact Feature without the members that the node sets.
// Its first member tells AppendItem what else is left out:
//
//	{"links":[                                       nothing
//	{"geometry":{"type":"Point","coordinates":[      links, assets and bbox
//	anything else                                    links and assets
const (
	fullBody  = `{"links":[`
	pointBody = `{"geometry":` + plainPoint

	plainPoint = `{"type":"Point","coordinates":[`
)

func setByNode(member string) bool { return member == "collection" || member == "stac_version" }

func isNavigation(rel string) bool {
	return rel == "self" || rel == "root" || rel == "parent" || rel == "collection"
}

func (p *parser) writeBody(r *Record) error {
	b, err := p.appendLinksAndAssets(append(p.buffer[:0], '{'))
	if err != nil {
		return err
	}
	geometry, id := cmp.Or(p.Value(p.geometry), "null"), p.Value(p.id)
	switch bbox := p.Value(p.bbox); {
	case !bbox.IsNull():
		b = appendMember(b, `"bbox"`, bbox)
	case len(r.Shape) > 0 && (len(b) > 1 || !isPlainPoint(string(geometry))):
		box := r.Shape.Bounds()
		corners := []float64{box.West, box.South, box.East, box.North}
		if h := p.heights; h.Known { // RFC 7946 gives a box the dimensions of its geometry
			corners = []float64{box.West, box.South, h.Low, box.East, box.North, h.High}
		}
		b = append(b, `"bbox":[`...)
		for _, v := range corners {
			b = append(strconv.AppendFloat(b, v, 'g', -1, 64), ',')
		}
		b = append(b[:len(b)-1], "],"...)
	}
	if len(b) == 1 && len(r.Shape) == 0 { // an empty point must not pass for a plain one
		b = appendMember(appendMember(b, `"type"`, `"Feature"`), `"geometry"`, geometry)
	} else {
		b = appendMember(appendMember(b, `"geometry"`, geometry), `"type"`, `"Feature"`)
	}
	if id.IsNumber() {
		id = `"` + id + `"`
	}
	b = appendMember(b, `"id"`, id)
	if properties := p.Value(p.properties); p.datetime != nil {
		b = appendMember(b, `"properties"`, properties)
	} else { // STAC requires the member
		b = append(append(append(b, `"properties":{"datetime":null,`...), properties[1:]...), ',')
	}
	for pair := range slices.Chunk(p.others, 2) {
		b = appendMember(b, pair[0], pair[1])
	}
	b[len(b)-1] = '}'
	if p.buffer = b; len(b) > MaxSize {
		return errTooLarge
	}
	r.JSON = p.batch.keep(b)
	return nil
}

func appendMember(b []byte, key, value rawjson.Value) []byte {
	return append(append(append(append(b, key...), ':'), value...), ',')
}

// isPlainPoint reports whether the text of the coordinates, twice, is a bbox.
func isPlainPoint(geometry string) bool {
	rest, ok := strings.CutPrefix(geometry, plainPoint)
	return ok && strings.Count(rest, ",") == 1
}

// appendLinksAndAssets appends both members, or neither if both are empty.
func (p *parser) appendLinksAndAssets(b []byte) ([]byte, error) {
	links, assets := p.Value(p.links), p.Value(p.assets)
	switch {
	case !assets.IsNull() && !assets.IsObject():
		return nil, errors.New("assets must be a JSON object")
	case !links.IsNull() && !links.IsList():
		return nil, errors.New("links must be a list")
	case !p.AllStart(p.links, '{'):
		return nil, errors.New("each link must be a JSON object")
	case assets.IsNull():
		assets = "{}"
	}
	p.plainTargets = true
	for asset := range p.Within(p.assets) {
		p.plainTargets = p.plainTargets && p.isPlainTarget(asset, false)
	}
	start, kept := len(b), len(b)+len(`"links":`)
	b = append(b, `"links":[`...)
	for link := range p.Within(p.links) {
		if !isNavigation(p.Text(p.Get(link, "rel"))) {
			b, p.plainTargets = append(append(b, p.Value(link)...), ','), p.plainTargets && p.isPlainTarget(link, true)
		}
	}
	if b = append(bytes.TrimSuffix(b, []byte(",")), ']'); string(b[kept:]) == "[]" && assets == "{}" {
		return b[:start], nil
	}
	if !p.plainTargets {
		if base, ok := ownAddress(links); ok {
			resolvedLinks, errLinks := resolveHrefs(string(b[kept:]), base)
			resolvedAssets, errAssets := resolveHrefs(string(assets), base)
			if err := cmp.Or(errLinks, errAssets); err != nil {
				return nil, err
			}
			b, assets = append(b[:kept], resolvedLinks...), rawjson.Value(resolvedAssets)
		}
	}
	return appendMember(append(b, ','), `"assets"`, assets), nil
}

// ParseSent reads a stored body that another member sent, which becomes the record's JSON without a copy.
// It also checks that AppendItem makes valid JSON of it, in which it cannot claim to be from another archive.
func ParseSent(body []byte) (*Record, error) {
	p, _ := parsers.Get().(*parser)
	defer parsers.Put(p)
	return p.parseSent(body)
}

// ParseSentBeforeReadings is ParseSent with the words that a member of release 0.5.0 finds in the record.
func ParseSentBeforeReadings(body []byte) (*Record, error) {
	return (&parser{beforeReadings: true}).parseSent(body)
}

func (p *parser) parseSent(body []byte) (*Record, error) {
	if err := p.checkJSON(body, MaxSize); err != nil {
		return nil, err
	}
	r, err := p.read(true)
	if err != nil {
		return nil, err
	}
	if !p.hasStoredForm(body) {
		return nil, errors.New("the record is not in the form that a node stores")
	}
	r.JSON = body
	return r, nil
}

// hasStoredForm reports whether the body that p has read keeps the promise of its first member.
func (p *parser) hasStoredForm(body []byte) bool {
	if p.hasNodesMember || !bytes.HasPrefix(body, []byte(`{"`)) || body[len(body)-1] != '}' {
		return false
	}
	if rest, ok := bytes.CutPrefix(body, []byte(fullBody)); ok {
		return (rest[0] == ']' || rest[0] == '{') && p.Value(p.links).IsList() && p.AllStart(p.links, '{') && (p.assets == nil || p.Value(p.assets).IsObject())
	}
	if rest, ok := bytes.CutPrefix(body, []byte(pointBody)); ok {
		position, _, _ := bytes.Cut(rest, []byte("]"))
		if bytes.Count(position, []byte(",")) != 1 || bytes.ContainsAny(position, `"[{`) {
			return false
		}
	}
	return p.links == nil && p.assets == nil
}
