package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/words"
)

// The first bytes of the terms of tags.
var instrumentMark, keywordMark = InstrumentTerm(""), KeywordTerm("")

func (p *parser) readText(r *Record) error {
	p.buffer, p.radicals = p.buffer[:0], 0
	for i, field := range [...]rawjson.Value{p.title, p.description} {
		if !field.IsNull() && !field.IsString() {
			return fmt.Errorf("%s must be a string", [...]string{"title", "description"}[i])
		}
		p.addField(field.TextIn(&p.unescaped))
	}
	var room [16]string
	tags, ok := appendStrings(room[:0], p.keywords)
	if !ok {
		return errors.New("keywords must be a list of strings")
	}
	keywords := len(tags)
	if tags, ok = appendStrings(tags, p.instruments); !ok {
		return errors.New("instruments must be a list of strings")
	}
	for _, keyword := range tags[:keywords] {
		p.addField(keyword)
	}
	p.addMarked()
	r.Radicals = p.radicals
	// The text and the terms of the tags share one allocation.
	b := bytes.TrimSuffix(p.buffer, []byte{'\n'})
	starts := append(make([]int, 0, len(room)+1), len(b))
	for i, tag := range tags {
		mark := instrumentMark
		if i < keywords {
			mark = keywordMark
		}
		b = words.AppendTag(append(b, mark...), tag)
		starts = append(starts, len(b))
	}
	if source := p.source.Text(); source != "" {
		b = appendAll(b, sourceMark, source)
		tags, starts = append(tags, ""), append(starts, len(b))
	}
	all := wire.Lent(p.batch.keep(b))
	for i := range tags {
		tags[i] = all[starts[i]:starts[i+1]]
	}
	if p.buffer = b; len(tags) > 1 {
		slices.Sort(tags)
	}
	r.Text, r.Tags = all[:starts[0]], p.batch.keepTags(slices.Compact(tags))
	return nil
}

// addMarked adds the strings of the properties that TextProperty names, in the order of the properties.
func (p *parser) addMarked() {
	if p.marks == "" {
		return
	}
	var room [32]string
	names, _ := appendStrings(room[:0], p.marks)
	slices.Sort(names)
	for _, m := range p.members {
		value := p.in(m.value)
		if !value.IsString() && !value.IsList() {
			continue
		}
		name := p.nameOf(m)
		if _, marked := slices.BinarySearch(names, name); !marked || isAlwaysText(name) {
			continue
		}
		p.addField(value.TextIn(&p.unescaped))
		for _, entry := range value.Members() {
			p.addField(entry.TextIn(&p.unescaped))
		}
	}
}

func isAlwaysText(name string) bool {
	return name == "title" || name == "description" || name == "keywords"
}

func (p *parser) addField(text string) {
	before := len(p.buffer)
	if p.buffer = words.Append(p.buffer, text); len(p.buffer) > before {
		p.buffer = append(p.buffer, '\n')
	}
	if words.HasRadical(text) {
		p.radicals += uint32(max(countWords(text)-countWords(words.WithoutRadicals(text)), 0))
	}
}

func countWords(text string) (n int) {
	r := Record{Text: string(words.Append(nil, text))}
	for range r.Words() {
		n++
	}
	return n
}

// appendStrings takes a list of strings, or a lone string as a list of one.
func appendStrings(dst []string, list rawjson.Value) ([]string, bool) {
	if list.IsString() {
		return append(dst, list.Text()), true
	}
	for _, v := range list.Members() {
		if !v.IsString() {
			return nil, false
		}
		dst = append(dst, v.Text())
	}
	return dst, list.IsNull() || list.IsList()
}

// isStrings reports whether appendStrings would take a value.
func isStrings(list rawjson.Value) bool {
	for _, v := range list.Members() {
		if !v.IsString() {
			return false
		}
	}
	return list.IsNull() || list.IsString() || list.IsList()
}
