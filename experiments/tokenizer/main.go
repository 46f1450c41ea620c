// Command tokenizer compares ways to treat apostrophes and punctuation, on the cells of CSV files.
// For each it prints the words stored, the time taken, and how many of three kinds of phrase it
// misses. The phrases are two words long and are cut from the text itself. See journal/tokenizer.md.
//
//	go -C experiments run ./tokenizer FILE.csv...
package main

import (
	"encoding/csv"
	"fmt"
	"log"
	"os"
	"regexp"
	"strings"
	"time"
	"unicode"

	segmenter "github.com/clipperhouse/uax29/v2/words"

	"tidewater/internal/model/words"
)

var (
	cutting = strings.NewReplacer("'", " ", "’", " ")
	joining = strings.NewReplacer("'", "", "’", "")
)

func current(text string) string { return string(words.Append(nil, text)) }
func cut(text string) string     { return current(cutting.Replace(text)) }
func joined(text string) string  { return current(joining.Replace(text)) }

// both stores a field that has an apostrophe twice, once in each reading.
func both(text string) string {
	if a, b := joined(text), cut(text); a != b {
		return a + "\n" + b
	}
	return joined(text)
}

// standard takes Unicode's segments as they are.
func standard(text string) string {
	var all []string
	for segments := segmenter.FromString(text); segments.Next(); {
		if word := segments.Value(); strings.ContainsFunc(word, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N) }) {
			all = append(all, strings.ToLower(joining.Replace(word)))
		}
	}
	return strings.Join(all, " ")
}

func shared(text string) string { return strings.Join(words.Split(text), " ") }

// kinds make a phrase from each match in a text.
var kinds = []struct {
	pattern *regexp.Regexp
	phrase  string
}{
	{regexp.MustCompile(`(\pL+) (\pL+)['’](\pL+)`), "$1 $2$3"}, // typed without the apostrophe
	{regexp.MustCompile(`(\pL+) (\pL+)['’]\pL`), "$1 $2"},      // up to the apostrophe
	{regexp.MustCompile(`(\pL+) (\pL+)[._:]\pL`), "$1 $2"},     // up to punctuation with no space after it
}

func main() {
	var cells []string
	size := 0
	for _, name := range os.Args[1:] {
		data, err := os.ReadFile(name)
		if err != nil {
			log.Fatal(err)
		}
		reader := csv.NewReader(strings.NewReader(string(data)))
		reader.LazyQuotes, reader.FieldsPerRecord = true, -1
		rows, err := reader.ReadAll()
		if err != nil {
			log.Fatal(err)
		}
		for _, row := range rows {
			for _, cell := range row {
				if strings.Count(cell, " ") >= 2 {
					cells, size = append(cells, cell), size+len(cell)
				}
			}
		}
	}
	fmt.Printf("%d cells, %d bytes\n", len(cells), size)
	for _, way := range []struct {
		name         string
		store, query func(string) string
	}{{"cut", cut, cut}, {"joined", joined, joined}, {"standard", standard, standard}, {"both", both, joined}, {"shared", current, shared}} {
		stored, best, count := make([]string, len(cells)), time.Hour, 0
		for range 20 {
			start := time.Now()
			for i, cell := range cells {
				stored[i] = way.store(cell)
			}
			best = min(best, time.Since(start))
		}
		for _, text := range stored {
			count += len(strings.FieldsFunc(text, func(r rune) bool { return r <= ' ' }))
		}
		fmt.Printf("%-9s %d words, %.1f ns a byte; missed", way.name, count, float64(best)/float64(size))
		for _, kind := range kinds {
			missed, all := 0, 0
			for i, cell := range cells {
				for _, match := range kind.pattern.FindAllStringSubmatchIndex(cell, -1) {
					phrase := string(kind.pattern.ExpandString(nil, kind.phrase, cell, match))
					if all++; !words.HasPhrase(stored[i], strings.Fields(way.query(phrase)), nil) {
						missed++
					}
				}
			}
			fmt.Printf(" %d/%d", missed, all)
		}
		fmt.Println()
	}
}
