package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A sync with Replace saves records of other sources, or of none. Their savedMember names that owner, and an undo gives them back to it.

// savedValue returns the savedMember of a record that a source's sync saves.
func savedValue(body []byte, source string) string {
	if owner := sources.Of(body); owner != source {
		return fmt.Sprintf(`{"owner":%s}`, appendString(nil, owner))
	}
	return "true"
}

// owner is the source that a saved record had, or none, and the setting that it had from that source.
type owner struct {
	source  string
	setting sources.Access
}

// readOwners returns those that a backup names, by id.
func (im *Import) readOwners() (map[string]owner, error) {
	owners, lines := map[string]owner{}, bufio.NewScanner(io.NewSectionReader(im.file, 0, im.size))
	for lines.Buffer(nil, int(im.size)+1); lines.Scan(); {
		if name := gjson.GetBytes(lines.Bytes(), savedMember+".owner"); name.Exists() {
			owners[gjson.GetBytes(lines.Bytes(), "id").String()] = owner{name.Str, sources.SettingOf(lines.Bytes())}
		}
	}
	return owners, lines.Err()
}

// giveBack moves the records that a batch has restored to their owners. It takes them as they are stored, so none is less hidden for it.
func (p *plan) giveBack(ctx context.Context, b *batch, kept []string) error {
	var ids []string
	for _, row := range b.rows {
		if _, ok := p.owners[row.Label]; ok && !slices.Contains(kept, row.Label) {
			ids = append(ids, row.Label)
		}
	}
	var lines [][]byte
	emptied := map[owner]bool{} // a source's setting went with its last record
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			o := p.owners[held.ID]
			if lines = append(lines, withOwner(held.Record, o.source)); o.source != "" && o.setting != (sources.Access{}) {
				emptied[o] = true
			}
		}
	})
	for o := range emptied {
		has, errHas := p.to.hasAny(ctx, client.Selection{Source: o.source})
		if err = cmp.Or(err, errHas); has {
			delete(emptied, o)
		}
	}
	if err != nil || len(lines) == 0 {
		return err
	}
	err = inParts(&p.to.limit, lines, func(line []byte) int { return len(line) }, func(part [][]byte) error {
		return p.to.retry(ctx, true, func(ctx context.Context) error {
			_, err := p.to.Node.Bulk(ctx, p.to.Archive, slices.Concat(part...))
			return err
		})
	})
	for o := range emptied {
		if err == nil {
			_, err = p.to.restrict(ctx, sources.Restriction{Source: o.source, Visibility: o.setting.Visibility, Embargo: o.setting.Embargo})
		}
	}
	return err
}

// withOwner returns a stored record as a line with another source, or none. What hid it becomes a value of its own.
func withOwner(body []byte, owner string) []byte {
	var members, properties []byte
	for name, value := range gjson.ParseBytes(body).ForEach {
		if name.Str != "properties" {
			members = appendJSON(appendKey(members, name.Str), value.Raw)
		}
	}
	for name, value := range gjson.GetBytes(body, "properties").ForEach {
		if name.Str != record.SourceProperty && !slices.Contains(sources.Marks, name.Str) {
			properties = appendJSON(appendKey(properties, name.Str), value.Raw)
		}
	}
	if owner != "" {
		properties = appendString(appendKey(properties, record.SourceProperty), owner)
	}
	return fmt.Appendf(nil, "{%s,\"properties\":{%s}}\n", members[1:], bytes.TrimPrefix(properties, []byte(",")))
}
