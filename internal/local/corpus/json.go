package corpus

import (
	"strconv"
	"time"
)

// AppendJSON appends the record as a GeoJSON Feature on one line, without a newline.
func (c *Corpus) AppendJSON(dst []byte, r *Record) []byte {
	dst = c.Members[r.Archive].AppendID(append(dst, `{"type":"Feature","id":"`...), r.Index)
	dst, _ = r.AppendProperties(r.Footprint.AppendJSON(append(dst, `","geometry":`...)))
	return dst
}

// Texts says where in some JSON a record's title and description are: from each first offset up to the second.
type Texts struct{ Title, Description [2]int }

// AppendProperties appends what ends the record's Feature, from the comma before its properties on.
func (r *Record) AppendProperties(dst []byte) (_ []byte, at Texts) {
	if r.Start == r.End {
		dst = AppendTime(append(dst, `,"properties":{"datetime":"`...), r.Start)
	} else {
		dst = AppendTime(append(dst, `,"properties":{"datetime":null,"start_datetime":"`...), r.Start)
		dst = AppendTime(append(dst, `","end_datetime":"`...), r.End)
	}
	dst, at.Title = appendSentence(append(dst, `","title":"`...), r.Words[:r.Description])
	dst, at.Description = appendSentence(append(dst, `","description":"`...), r.Words[r.Description:r.Keywords])
	dst = append(dst, `."`...)
	at.Description[1]++
	if r.Instruments != 0 {
		dst = AppendInstruments(append(dst, `,"instruments":`...), r.Instruments)
	}
	if r.Keywords < len(r.Words) {
		dst = append(dst, `,"keywords":[`...)
		for _, word := range r.Words[r.Keywords:] {
			dst = append(word.Append(append(dst, '"')), `",`...)
		}
		dst = closeList(dst)
	}
	if r.Readings != nil {
		dst = r.Readings.appendJSON(dst)
	}
	return append(dst, "}}"...), at
}

// closeList turns the comma after a list's last element into its closing bracket.
func closeList(dst []byte) []byte { return append(dst[:len(dst)-1], ']') }

func appendSentence(dst []byte, words []Word) (_ []byte, at [2]int) {
	first := len(dst)
	for known := spellings(); len(words) > 0; words = words[1:] {
		dst = append(words[0].appendFrom(dst, known), ' ')
	}
	dst[first] -= 'a' - 'A'
	return dst[:len(dst)-1], [2]int{first, len(dst) - 1}
}

// AppendInstruments appends a set that is not empty as a JSON array.
func AppendInstruments(dst []byte, set uint32) []byte {
	dst = append(dst, '[')
	for i, name := range Instruments {
		if set&(1<<i) != 0 {
			dst = append(append(append(dst, '"'), name...), `",`...)
		}
	}
	return closeList(dst)
}

// AppendTime appends seconds since 1970 in the form of RFC 3339.
func AppendTime(dst []byte, seconds int64) []byte {
	return time.Unix(seconds, 0).UTC().AppendFormat(dst, time.RFC3339)
}

var geometryTypes = [...]string{Dot: "Point", Line: "LineString", Patch: "Polygon"}

// AppendJSON appends the footprint as a GeoJSON geometry.
func (f *Footprint) AppendJSON(dst []byte) []byte {
	switch {
	case len(f.Parts) == 0:
		return append(dst, "null"...)
	case len(f.Parts) == 1:
		return f.Parts[0].AppendJSON(dst)
	case f.Parts[0].Kind != f.Parts[1].Kind:
		dst = append(dst, `{"type":"GeometryCollection","geometries":[`...)
		for _, part := range f.Parts {
			dst = append(part.AppendJSON(dst), ',')
		}
	default:
		dst = append(append(append(dst, `{"type":"Multi`...), geometryTypes[f.Parts[0].Kind]...), `","coordinates":[`...)
		for _, part := range f.Parts {
			dst = append(part.appendCoordinates(dst), ',')
		}
	}
	return append(closeList(dst), '}')
}

// AppendJSON appends the part as a GeoJSON geometry.
func (p Part) AppendJSON(dst []byte) []byte {
	dst = append(append(append(dst, `{"type":"`...), geometryTypes[p.Kind]...), `","coordinates":`...)
	return append(p.appendCoordinates(dst), '}')
}

func (p Part) appendCoordinates(dst []byte) []byte {
	switch p.Kind {
	case Dot:
		return append(p.Points[0].Append(append(dst, '[')), ']')
	case Line:
		return appendPositions(dst, p.Points)
	default:
		dst = appendPositions(append(dst, '['), p.Points)
		if p.Hole != nil {
			dst = appendPositions(append(dst, ','), p.Hole)
		}
		return append(dst, ']')
	}
}

func appendPositions(dst []byte, points []Point) []byte {
	dst = append(dst, '[')
	for _, p := range points {
		dst = append(p.Append(append(dst, '[')), "],"...)
	}
	return closeList(dst)
}

// Append appends "longitude,latitude" in degrees.
func (p Point) Append(dst []byte) []byte {
	return appendDegrees(append(appendDegrees(dst, p.X), ','), p.Y)
}

func appendDegrees(dst []byte, v int32) []byte {
	if v < 0 {
		dst, v = append(dst, '-'), -v
	}
	whole, part := uint64(v)/Degree, uint64(v)%Degree
	dst = append(strconv.AppendUint(dst, whole, 10), '.')
	return appendPair(appendPair(appendPair(dst, part/10000), part/100%100), part%100)
}

func appendPair(dst []byte, n uint64) []byte { return append(dst, '0'+byte(n/10), '0'+byte(n%10)) }

// PlacesJSON returns the named bays and the seas as a GeoJSON FeatureCollection with a "name" property.
func PlacesJSON() []byte {
	dst := []byte(`{"type":"FeatureCollection","features":[`)
	for _, places := range [][]Place{knownBays, Seas} {
		for _, place := range places {
			dst = append(dst, "\n"+`{"type":"Feature","properties":{"name":"`+place.Name+`"},"geometry":`...)
			dst = append(Part{Kind: Patch, Points: place.Outline}.AppendJSON(dst), "},"...)
		}
	}
	return append(closeList(dst), "}\n"...)
}
