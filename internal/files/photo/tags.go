package photo

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bep/imagemeta"
)

// tags is what a photograph says of itself. Its owner's name and its camera's serial number are never taken.
type tags struct{ exif, xmp, iptc group }

// group is the tags of one standard, by name.
type group map[string]imagemeta.TagInfo

func readTags(file []byte) (tags, error) {
	var all imagemeta.Tags
	_, err := imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(file), ImageFormat: imagemeta.JPEG,
		HandleTag: func(tag imagemeta.TagInfo) error { all.Add(tag); return nil },
	})
	return tags{all.EXIF(), all.XMP(), all.IPTC()}, err
}

func (g group) list(name string) (texts []string) {
	switch v := g[name].Value.(type) {
	case nil:
	case []string:
		texts = slices.Clone(v)
	default:
		texts = []string{fmt.Sprint(v)}
	}
	for i, text := range texts {
		texts[i] = strings.TrimSpace(strings.ToValidUTF8(text, ""))
	}
	return slices.DeleteFunc(texts, func(text string) bool { return text == "" })
}

func (g group) text(name string) string { return cmp.Or(g.list(name)...) }

// camerasCaption matches what cameras write where a caption belongs.
var camerasCaption = regexp.MustCompile(`(?i)^(.{0,20} )?(digital (still )?camera|dsc)$|^(default|dcim[\\/].*|.*\.jpe?g)$`)

func (t tags) properties(name string, zoned bool) properties {
	p := properties{Title: cmp.Or(t.xmp.text("Title"), t.iptc.text("ObjectName"), path.Base(name))}
	for _, caption := range []string{t.xmp.text("Description"), t.iptc.text("Caption-Abstract"), t.exif.text("ImageDescription"), t.exif.text("UserComment")} {
		if !camerasCaption.MatchString(caption) {
			p.Description = cmp.Or(p.Description, caption)
		}
	}
	if p.Keywords = t.xmp.list("Subject"); len(p.Keywords) == 0 {
		p.Keywords = t.iptc.list("Keywords")
	}
	if model := t.exif.text("Model"); model != "" {
		p.Instruments = []string{model}
	}
	if taken := t.taken(zoned); taken != "" {
		p.Datetime = &taken
	}
	return p
}

const exifTime, localTime = "2006:01:02 15:04:05", "2006-01-02T15:04:05"

// taken returns a time with its offset if that is known, or "". Unless the user has named the zone, the satellites' time
// may show it. That can be of an old fix, so it counts only if it agrees with the camera's clock in some zone.
func (t tags) taken(zoned bool) string {
	fix, errFix := time.Parse(exifTime, t.exif.text("GPSDateStamp")+" "+t.exif.text("GPSTimeStamp"))
	for _, names := range [][2]string{{"DateTimeOriginal", "OffsetTimeOriginal"}, {"CreateDate", "OffsetTimeDigitized"}} {
		clock, err := time.Parse(exifTime, t.exif.text(names[0]))
		if err != nil {
			continue
		}
		if exact, err := time.Parse(time.RFC3339, clock.Format(localTime)+t.exif.text(names[1])); err == nil {
			return exact.Format(time.RFC3339)
		}
		ahead := clock.Sub(fix)
		if offset := ahead.Round(15 * time.Minute); !zoned && errFix == nil && offset.Abs() <= 14*time.Hour && (ahead-offset).Abs() <= 3*time.Minute {
			return clock.Add(-offset).Format(time.RFC3339)
		}
		return clock.Format(localTime)
	}
	if errFix == nil {
		return fix.Format(time.RFC3339)
	}
	written := cmp.Or(t.xmp.text("DateTimeOriginal"), t.xmp.text("DateCreated"), t.xmp.text("CreateDate"))
	if day := t.iptc.text("DateCreated"); written == "" && day != "" {
		written = strings.TrimSpace(day + " " + t.iptc.text("TimeCreated"))
	}
	return exifDay.ReplaceAllString(written, "$1-$2-$3") // the importer judges it
}

var exifDay = regexp.MustCompile(`^(\d{4}):(\d\d):(\d\d)`)

// position returns nil for 0, 0, which cameras write without a fix, and for EXIF that lacks a hemisphere.
func (t tags) position() *point {
	degrees := func(name, positive, negative string) (float64, bool) {
		if d, ok := t.exif[name].Value.(float64); ok {
			switch strings.ToUpper(t.exif.text(name + "Ref")) {
			case positive:
				return d, true
			case negative:
				return -d, true
			}
		}
		d, ok := t.xmp[name].Value.(float64)
		return d, ok
	}
	lon, hasLon := degrees("GPSLongitude", "E", "W")
	lat, hasLat := degrees("GPSLatitude", "N", "S")
	const centimetre = 1e-7
	if !hasLon || !hasLat || !(lon*lon+lat*lat > centimetre*centimetre) || t.exif.text("GPSStatus") == "V" {
		return nil
	}
	rounded := func(d float64) float64 {
		d, _ = strconv.ParseFloat(strconv.FormatFloat(d, 'f', 7, 64), 64) // it was just written
		return d
	}
	return &point{"Point", [2]float64{rounded(lon), rounded(lat)}}
}

func (t tags) orientation() int {
	n, _ := strconv.Atoi(cmp.Or(t.exif.text("Orientation"), t.xmp.text("Orientation"))) // any other is upright
	return n
}
