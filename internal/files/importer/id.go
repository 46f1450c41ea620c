package importer

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
)

func (c *converter) readID(f *feature) error {
	it, l := &c.item, &c.layout
	// An exported record names the source that it had, and this import gives it another.
	it.columns = slices.DeleteFunc(it.columns, func(f field) bool { return f.name == record.SourceProperty })
	id := it.columns.get(l.id)
	if own := it.members.get("id"); own.text != "" && !l.idNamed {
		id = own
	}
	if f.collection = it.members.get("collection").text; f.collection == "" {
		f.collection = it.columns.get("collection").text
	}
	switch f.id = id.text; {
	case strings.IndexAny(id.json, "{[") == 0:
		return fmt.Errorf("%s must be a string or a number", id.name)
	case id.text != "" && strings.HasPrefix(id.json, `"`):
		f.id = gjson.Parse(id.json).Str // with its spaces
	case id.text == "" && l.idNamed:
		return fmt.Errorf("%s is missing, and a record needs an id", l.id)
	case id.text == "":
		f.id, f.derived = c.hash(), true
	}
	return nil
}

// hash depends on what a row says: not on its place, the order of its columns,
// the time zone option, or how a spreadsheet respells numbers and dates when it
// saves. Changing it would double archives at their next import.
func (c *converter) hash() string {
	var sum xxh3.Uint128
	for _, fs := range []fields{c.item.columns, c.item.members} {
		for _, f := range fs {
			if f.text != "" && f.name != "properties" {
				c.scratch = c.appendMeaning(append(append(c.scratch[:0], strings.ToLower(f.name)...), 0), f)
				h := xxh3.Hash128(c.scratch)
				sum.Hi, sum.Lo = sum.Hi+h.Hi, sum.Lo+h.Lo
			}
		}
	}
	b := sum.Bytes()
	return hex.EncodeToString(b[:12])
}

func (c *converter) appendMeaning(b []byte, f field) []byte {
	if times := &c.layout.times; f.name == times.start || f.name == times.end && !times.endUnseen {
		if span, err := times.forIDs.Read(f.text, ""); err == nil {
			return strconv.AppendInt(b, int64(span.Start), 10)
		}
	}
	if number := strings.Replace(f.text, ",", ".", 1); isPlainNumber(number) {
		if strings.Contains(number, ".") {
			number = strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
		}
		return append(b, number...)
	}
	if strings.IndexAny(f.json, "{[") == 0 {
		return append(b, gjson.Get(f.text, "@ugly").Raw...)
	}
	return append(b, strings.ReplaceAll(f.text, "\r\n", "\n")...)
}
