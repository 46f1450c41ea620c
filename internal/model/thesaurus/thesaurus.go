// Package thesaurus reads sets of equivalent terms, and looks terms up in them.
package thesaurus

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/model/words"
)

// Limits on one thesaurus.
const (
	MaxSize      = 32 << 20 // bytes of its file
	MaxTerms     = 500_000
	MaxSet       = 256 // terms in one set
	MaxTermWords = 32
)

// Term is a word, a phrase or a tag.
type Term struct {
	Text string // as the file has it
}

// Readings returns the folded words of t, and then those of its other spellings. A term of nothing but signs has no words, and can only be a tag.
func (t Term) Readings() [][]string {
	readings := [][]string{words.Split(t.Text)}
	for _, other := range words.OtherReadings(t.Text) {
		readings = append(readings, words.Split(other))
	}
	return readings
}

// Thesaurus does not change once it is read. Nil is an empty one.
type Thesaurus struct {
	sets  [][]Term
	byKey map[string][]int32
	// longest has the most words of any phrase that begins with a word.
	longest map[string]int
	terms   int
}

// Equivalents returns the terms of all sets that have some folded words as a term, that one included.
// It goes no further: two terms that each share a set with a third are not equivalent.
func (t *Thesaurus) Equivalents(folded []string) (found []Term) {
	if t == nil {
		return nil
	}
	for _, set := range t.byKey[strings.Join(folded, " ")] {
		found = append(found, t.sets[set]...)
	}
	return found
}

// Longest returns the most words of any term that begins with a word, and at least 1.
func (t *Thesaurus) Longest(first string) int {
	if t == nil {
		return 1
	}
	return max(t.longest[first], 1)
}

func (t *Thesaurus) add(texts []string) error {
	set := make([]Term, 0, min(len(texts), MaxSet))
	var readings [][]string
	for _, text := range texts {
		if text = strings.TrimSpace(text); text == "" || slices.ContainsFunc(set, func(t Term) bool { return t.Text == text }) {
			continue
		}
		term := Term{text}
		readings = append(readings, term.Readings()...)
		switch {
		case len(readings[len(readings)-1]) > MaxTermWords || len(text) > 32*MaxTermWords:
			return fmt.Errorf("the term %.60q has more than %d words or %d bytes", text, MaxTermWords, 32*MaxTermWords)
		case len(set) == MaxSet:
			return fmt.Errorf("%.60q has more than %d equivalents", set[0].Text, MaxSet-1)
		}
		set = append(set, term)
	}
	if len(set) < 2 {
		return nil
	}
	if t.terms += len(set); t.terms > MaxTerms {
		return fmt.Errorf("there are more than %d terms", MaxTerms)
	}
	number := int32(len(t.sets))
	for _, folded := range readings {
		key := strings.Join(folded, " ")
		if in := t.byKey[key]; key != "" && (len(in) == 0 || in[len(in)-1] != number) {
			t.byKey[key] = append(in, number)
		}
		if len(folded) > 1 {
			t.longest[folded[0]] = max(t.longest[folded[0]], len(folded))
		}
	}
	t.sets = append(t.sets, set)
	return nil
}

// How a file begins tells its syntax, after any comments of Turtle's.
var (
	startOfXML    = regexp.MustCompile(`^\s*<([?!]|[\w.:-]+\s+[\w.:-]+\s*=)`)
	startOfTurtle = regexp.MustCompile(`^(\s|#.*)*(@prefix|@base|(?i:prefix)\s+[\w.-]*:\s*<|(?i:base)\s*<|(<[^\s<>]*>|_:\S+)\s+(<|a\s))`)
	startOfJSON   = regexp.MustCompile(`^\s*(\[\s*)?\{`)
)

// Read reads a CSV file with one set in each row, or SKOS in Turtle, N-Triples or RDF/XML.
func Read(file []byte) (*Thesaurus, error) {
	switch {
	case len(file) > MaxSize:
		return nil, fmt.Errorf("it is larger than %d MiB", MaxSize>>20)
	case !utf8.Valid(file) || bytes.IndexByte(file, 0) >= 0:
		return nil, errors.New("it is not text in UTF-8")
	}
	file = bytes.TrimPrefix(file, []byte("\ufeff"))
	t := &Thesaurus{byKey: map[string][]int32{}, longest: map[string]int{}}
	var err error
	switch start := file[:min(len(file), 64<<10)]; {
	case startOfXML.Match(start):
		err = t.readSKOS(file, readXML)
	case startOfTurtle.Match(start):
		err = t.readSKOS(file, readTurtle)
	case startOfJSON.Match(start):
		err = errors.New("JSON is not read: give SKOS as Turtle, N-Triples or RDF/XML")
	default:
		err = t.readCSV(file)
	}
	if err == nil && len(t.sets) == 0 && len(bytes.TrimSpace(file)) > 0 {
		err = errors.New("it has no two equivalent terms: part a row's terms with commas, or give a concept several SKOS labels")
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (t *Thesaurus) readCSV(file []byte) error {
	for line := range bytes.Lines(file) { // a row of millions of cells would take gigabytes to refuse
		if len(line) > MaxSet*32*MaxTermWords {
			return fmt.Errorf("the row that begins %.60q is too long", line)
		}
	}
	rows := csv.NewReader(bytes.NewReader(file))
	rows.FieldsPerRecord, rows.TrimLeadingSpace, rows.ReuseRecord = -1, true, true
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if len(row) == 1 && strings.ContainsAny(strings.TrimSpace(row[0]), ";\t") { // or only the rows with a comma in some term would count
			err = errors.New("part a row's terms with commas, and not with semicolons or tabs")
		} else {
			err = t.add(row)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// CSV returns the thesaurus as a file that Read takes, if it is within MaxSize.
func (t *Thesaurus) CSV() (file []byte) {
	if t == nil {
		return nil
	}
	for _, set := range t.sets {
		for _, term := range set { // always in quotes, so that no first term passes for another syntax
			file = append(append(append(file, '"'), strings.ReplaceAll(term.Text, `"`, `""`)...), `",`...)
		}
		file[len(file)-1] = '\n'
	}
	return file
}
