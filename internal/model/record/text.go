package record

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/words"
)

// The first bytes of the terms of tags.
var instrumentMark, keywordMark = InstrumentTerm(""), KeywordTerm("")

func (p *parser) readText(r *Record) error {
	p.buffer, p.radicals = p.buffer[:0], 0
	for i, field := range [...]*gjson.Result{&p.title, &p.description} {
		if field.Type != gjson.Null && field.Type != gjson.String {
			return fmt.Errorf("%s must be a string", [...]string{"title", "description"}[i])
		}
		p.addField(field.Str)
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
	p.buffer = bytes.TrimSuffix(p.buffer, []byte{'\n'})
	starts := append(make([]int, 0, len(room)+1), len(p.buffer))
	for i, tag := range tags {
		mark := instrumentMark
		if i < keywords {
			mark = keywordMark
		}
		p.buffer = appendAll(p.buffer, mark, words.FoldTag(tag))
		starts = append(starts, len(p.buffer))
	}
	all := string(p.buffer)
	for i := range tags {
		tags[i] = all[starts[i]:starts[i+1]]
	}
	if p.source.Str != "" {
		tags = append(tags, SourceTerm(p.source.Str))
	}
	slices.Sort(tags)
	r.Text, r.Tags = all[:starts[0]], append(r.Tags, slices.Compact(tags)...)
	return nil
}

// addMarked adds the strings of the properties that TextProperty names, in the order of the properties.
func (p *parser) addMarked() {
	if !p.marks.Exists() {
		return
	}
	var room [32]string
	names, _ := appendStrings(room[:0], p.marks)
	slices.Sort(names)
	for key, value := range p.properties.ForEach {
		if _, marked := slices.BinarySearch(names, key.Str); !marked || value.IsObject() || isAlwaysText(key.Str) {
			continue
		}
		for _, v := range value.ForEach { // a value that is no list yields itself
			p.addField(v.Str)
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
func appendStrings(dst []string, list gjson.Result) ([]string, bool) {
	if list.Type == gjson.Null {
		return dst, true
	}
	if plain, ok := appendPlainStrings(dst, list.Raw); ok {
		return plain, true
	}
	for _, v := range list.ForEach {
		if v.Type != gjson.String {
			return nil, false
		}
		dst = append(dst, v.Str)
	}
	return dst, !list.IsObject()
}

// appendPlainStrings takes a valid list of strings that has no escapes, and no space between them.
func appendPlainStrings(dst []string, list string) (_ []string, ok bool) {
	if strings.IndexByte(list, '\\') >= 0 {
		return nil, false
	}
	for before := `["`; strings.HasPrefix(list, before); before = `,"` {
		var text string
		text, list, _ = strings.Cut(list[len(before):], `"`)
		dst = append(dst, text)
	}
	return dst, list == "]"
}
