package record

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/geo"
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
	switch {
	case p.bbox.Type != gjson.Null:
		b = appendMember(b, `"bbox"`, p.bbox.Raw)
	case len(r.Shape) > 0 && (len(b) > 1 || !isPlainPoint(p.geometry.Raw)):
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
	geometry := cmp.Or(p.geometry.Raw, "null")
	if len(b) == 1 && len(r.Shape) == 0 { // an empty point must not pass for a plain one
		b = appendMember(appendMember(b, `"type"`, `"Feature"`), `"geometry"`, geometry)
	} else {
		b = appendMember(appendMember(b, `"geometry"`, geometry), `"type"`, `"Feature"`)
	}
	b = appendMember(b, `"id"`, p.id.Raw)
	if p.datetime.Exists() {
		b = appendMember(b, `"properties"`, p.properties.Raw)
	} else { // STAC requires the member
		b = append(append(append(b, `"properties":{"datetime":null,`...), p.properties.Raw[1:]...), ',')
	}
	for pair := range slices.Chunk(p.others, 2) {
		b = appendMember(b, pair[0], pair[1])
	}
	b[len(b)-1] = '}'
	if p.buffer = b; len(b) > MaxSize {
		return errTooLarge
	}
	r.JSON = bytes.Clone(b)
	return nil
}

func appendMember(b []byte, key, value string) []byte {
	return append(append(append(append(b, key...), ':'), value...), ',')
}

// isPlainPoint reports whether the text of the coordinates, twice, is a bbox.
func isPlainPoint(geometry string) bool {
	rest, ok := strings.CutPrefix(geometry, plainPoint)
	return ok && strings.Count(rest, ",") == 1
}

// appendLinksAndAssets appends both members, or neither if both are empty.
func (p *parser) appendLinksAndAssets(b []byte) ([]byte, error) {
	if p.assets.Type != gjson.Null && !p.assets.IsObject() {
		return nil, errors.New("assets must be a JSON object")
	}
	if p.links.Type != gjson.Null && !p.links.IsArray() {
		return nil, errors.New("links must be a list")
	}
	var links []string
	written := p.links.Array()
	for _, link := range written {
		if !link.IsObject() {
			return nil, errors.New("each link must be a JSON object")
		}
		if !isNavigation(link.Get("rel").Str) {
			links = append(links, link.Raw)
		}
	}
	assets := "{}"
	if p.assets.IsObject() {
		assets = p.assets.Raw
	}
	if len(links) == 0 && assets == "{}" {
		return b, nil
	}
	kept := "[" + strings.Join(links, ",") + "]"
	if base, ok := ownAddress(written); ok {
		var err error
		if kept, err = resolveHrefs(kept, base); err != nil {
			return nil, err
		}
		if assets, err = resolveHrefs(assets, base); err != nil {
			return nil, err
		}
	}
	return appendMember(appendMember(b, `"links"`, kept), `"assets"`, assets), nil
}

// ParseSent reads a stored body that another member sent, which becomes the record's JSON without a copy.
// It also checks that AppendItem makes valid JSON of it, in which it cannot claim to be from another archive.
func ParseSent(body []byte) (*Record, error) {
	p, _ := parsers.Get().(*parser)
	defer parsers.Put(p)
	if err := p.checkJSON(body, MaxSize); err != nil {
		return nil, err
	}
	r, err := p.read(geo.FromStored)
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
		return (rest[0] == ']' || rest[0] == '{') && isListOfObjects(p.links) && (!p.assets.Exists() || p.assets.IsObject())
	}
	if rest, ok := bytes.CutPrefix(body, []byte(pointBody)); ok {
		position, _, _ := bytes.Cut(rest, []byte("]"))
		if bytes.Count(position, []byte(",")) != 1 || bytes.ContainsAny(position, `"[{`) {
			return false
		}
	}
	return !p.links.Exists() && !p.assets.Exists()
}

func isListOfObjects(list gjson.Result) bool {
	for _, v := range list.ForEach {
		if !v.IsObject() {
			return false
		}
	}
	return list.IsArray()
}
