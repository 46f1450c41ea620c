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

func (p *parser) checkText() error {
	for i, field := range [...]rawjson.Value{p.Value(p.title), p.Value(p.description)} {
		if !field.IsNull() && !field.IsString() {
			return fmt.Errorf("%s must be a string", [...]string{"title", "description"}[i])
		}
	}
	if !p.isStrings(p.keywords) {
		return errors.New("keywords must be a list of strings")
	}
	if !p.isStrings(p.instruments) {
		return errors.New("instruments must be a list of strings")
	}
	return nil
}

func (p *parser) readText(r *Record) error {
	if err := p.checkText(); err != nil || p.wordless {
		return err
	}
	p.buffer, p.radicals = p.buffer[:0], 0
	p.addField(p.TextIn(p.title, &p.unescaped))
	p.addField(p.TextIn(p.description, &p.unescaped))
	var room [16]string
	tags := p.appendStrings(room[:0], p.keywords)
	keywords := len(tags)
	tags = p.appendStrings(tags, p.instruments)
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
	if source := p.Text(p.source); source != "" {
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
	if p.marks == nil || !p.isStrings(p.marks) {
		return
	}
	var room [32]string
	names := p.appendStrings(room[:0], p.marks)
	isMarked := func(name string) bool { return slices.Contains(names, name) }
	if len(names) > len(room) {
		slices.Sort(names)
		isMarked = func(name string) bool {
			_, marked := slices.BinarySearch(names, name)
			return marked
		}
	}
	for m := range p.Within(p.properties) {
		if value := p.Value(m); !value.IsString() && !value.IsList() {
			continue
		}
		if name := p.Name(m); !isMarked(name) || isAlwaysText(name) {
			continue
		}
		p.addField(p.TextIn(m, &p.unescaped))
		for entry := range p.Within(m) {
			p.addField(p.TextIn(entry, &p.unescaped))
		}
	}
}

func isAlwaysText(name string) bool {
	return name == "title" || name == "description" || name == "keywords"
}

func (p *parser) addField(text string) {
	if text == "" {
		return
	}
	before := len(p.buffer)
	if p.beforeReadings {
		p.buffer = words.AppendBeforeReadings(p.buffer, text)
	} else {
		p.buffer = words.Append(p.buffer, text)
	}
	if len(p.buffer) > before {
		p.buffer = append(p.buffer, '\n')
	}
	if !p.ASCII && words.HasRadical(text) {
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

// appendStrings takes a value that isStrings.
func (p *parser) appendStrings(dst []string, list *rawjson.Node) []string {
	if p.Value(list).IsString() {
		return append(dst, p.Text(list))
	}
	for entry := range p.Within(list) {
		dst = append(dst, p.Text(entry))
	}
	return dst
}

// isStrings holds for a list of strings, a lone string, and nothing.
func (p *parser) isStrings(list *rawjson.Node) bool {
	v := p.Value(list)
	return v.IsNull() || v.IsString() || v.IsList() && p.AllStart(list, '"')
}
