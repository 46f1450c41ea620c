package datafile

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// savedMember marks the records of a copy that a sync has saved. An import takes them as they are, and chooses no columns.
const savedMember = "tidewater:saved"

// WriteSaved writes the line of such a copy for a record that a source's sync saves.
func WriteSaved(to io.Writer, body []byte, source string) {
	_, members, _ := bytes.Cut(record.Mended(body), []byte("{"))
	fmt.Fprintf(to, "{%q:%s,%s\n", savedMember, savedValue(body, source), members)
}

// savedValue returns the savedMember of a record that a source's sync saves.
func savedValue(body []byte, source string) string {
	if owner := sources.Of(body); owner != source {
		return fmt.Sprintf(`{"owner":%s}`, appendString(nil, owner))
	}
	return "true"
}

// Owner is the source that a saved record had, or none, and the setting that it had from that source.
type Owner struct {
	Source  string
	Setting sources.Access
}

// readSaved finds the Owners that a copy names, and the lines that later ones supersede. A record that is written again before its sync replaces it is saved again.
func (im *File) readSaved() error {
	im.Owners, im.superseded = map[string]Owner{}, map[int]bool{}
	lineOf, lines := map[string]int{}, bufio.NewScanner(im.text.reader())
	lines.Buffer(nil, int(im.text.size)+1)
	for line := 1; lines.Scan(); line++ {
		id := gjson.GetBytes(lines.Bytes(), "id").String()
		if id == "" || !gjson.ValidBytes(lines.Bytes()) { // a crash may have cut the last
			continue
		}
		if lineOf[id] > 0 {
			im.superseded[lineOf[id]] = true
			delete(im.Owners, id)
		}
		lineOf[id] = line
		if name := gjson.GetBytes(lines.Bytes(), savedMember+".owner"); name.Exists() {
			im.Owners[id] = Owner{name.Str, sources.SettingOf(lines.Bytes())}
		}
	}
	return lines.Err()
}

// restore makes a feature of a record from a backup or an export, less its source, which the import adds.
func (it *item) restore(f *Feature) {
	f.ID = gjson.Parse(it.members.get("id").json).String()
	for i, m := range it.members {
		if m.name != "id" && m.name != "properties" && (i > 0 || m.name != savedMember) && (m.name != "bbox" || !it.hasLeftItsBox()) {
			f.Rest = appendJSON(appendKey(f.Rest, m.name), m.json)
		}
	}
	var properties []byte
	for _, p := range it.columns {
		if p.name != record.SourceProperty {
			properties = appendJSON(appendKey(properties, p.name), p.json)
		}
	}
	f.Rest = fmt.Appendf(f.Rest, `,"properties":{%s}}`, bytes.TrimPrefix(properties, []byte(",")))
}
