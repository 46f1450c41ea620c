package datafile

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/files/idtable"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

func (c *converter) readID(f *Feature) error {
	it, l := &c.item, &c.layout
	// An exported record names the source that it had, and this import gives it another.
	it.columns = slices.DeleteFunc(it.columns, func(f field) bool { return f.name == record.SourceProperty })
	id := it.columns.get(l.id)
	if own := it.members.get("id"); own.text != "" && !l.idNamed {
		id = own
	} else {
		f.Guessed = !l.idNamed && l.id != "" && l.id != "id"
	}
	if f.Collection = it.members.get("collection").text; f.Collection == "" {
		f.Collection = it.columns.get("collection").text
	}
	switch f.ID = id.text; {
	case isStructure(id.json):
		return fmt.Errorf("%s must be a string or a number", id.name)
	case id.text != "" && strings.HasPrefix(id.json, `"`):
		f.ID = rawjson.Value(id.json).Text() // with its spaces
	case id.text == "" && l.idNamed:
		return fmt.Errorf("%s is missing, and a record needs an id", l.id)
	case id.text == "":
		f.ID, f.Derived = c.hash(), true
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
			if f.text != "" && f.name != "properties" && !sources.IsAccess(f.name) { // so that hiding a row leaves no public twin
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
	if number, ok := plainNumber(f.text); ok {
		return append(b, number...)
	}
	if isStructure(f.json) {
		return append(b, gjson.Get(f.text, "@ugly").Raw...)
	}
	return append(b, strings.ReplaceAll(f.text, "\r\n", "\n")...)
}

// plainNumber writes a number with a decimal point, and without zeros at the end of its fraction.
func plainNumber(text string) (number string, ok bool) {
	if number = strings.Replace(text, ",", ".", 1); !isPlainNumber(number) {
		return "", false
	}
	if strings.Contains(number, ".") {
		number = strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
	}
	return number, true
}

// chooseID takes a column named id, or else the best one with a usual name whose values mostly differ.
// In an extension of a Darwin Core archive, id is the event's: so it yields if it repeats and occurrenceID does not.
// It judges by the whole file, so that the order of the rows does not matter.
func (im *File) chooseID(ctx context.Context, s *sample) (string, error) {
	if im.options.ID == noColumn && !slices.Contains(s.names, noColumn) {
		return "", nil
	}
	named, occurrence := s.find("id", nil), s.find("occurrenceid", nil)
	mayYield := named != "" && occurrence != "" && im.options.ID == "" && !s.isExported()
	if name := cmp.Or(im.options.ID, named); name != "" && !mayYield || s.isTable && s.find(idNames, nil) == "" {
		return name, nil
	}
	if len(s.items)+s.served > 0 && s.find(idNames, nil) == "" && !slices.ContainsFunc(s.items, func(it item) bool { return it.members.get("id").text == "" }) {
		return "", nil // each feature has its own
	}
	var values idtable.Table
	defer values.Close()
	all, filled, distinct := sample{}, map[string]int{}, map[string]int{}
	suits := map[string]bool{}
	p := im.newPass()
	for _, it := range p.items(ctx, im.format) {
		for _, f := range it.columns {
			suited, known := suits[f.name]
			if !known {
				if suited = isOneOf(key(f.name), idNames); len(suits) < MaxTraits {
					suits[strings.Clone(f.name)] = suited
				}
			}
			if !suited || it.columns.value(f.name) == "" {
				continue
			}
			if filled[f.name]++; filled[f.name] == 1 {
				all.names = append(all.names, strings.Clone(f.name))
			}
			if before, err := values.Add(f.name+"\x00"+f.text, 1, 0); err != nil {
				return "", err
			} else if before == 0 {
				distinct[f.name]++
			}
		}
	}
	if mayYield {
		if distinct[named] < filled[named] && distinct[occurrence] == filled[occurrence] && filled[occurrence] >= filled[named] {
			return occurrence, p.err
		}
		return named, p.err
	}
	return all.find(idNames, func(name string) bool { return key(name) == "id" || distinct[name]*2 > filled[name] }), p.err
}
