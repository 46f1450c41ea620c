// Recall measures stem and synonyms on Multi30k's captions, where one line of each language's file describes one picture.
// A picture is right for a noun if its English caption has that noun, in the singular or the plural.
//
//	go run ./experiments/recall CAPTIONS_FOLDER experiments/recall/unseen.csv
//
// Each row of the CSV has a noun in English, German, French and Czech. The lists are model-written.
package main

import (
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/model/words"
)

var languages = words.Languages{"en", "de", "fr", "cs"}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func captions(path string) (records []record.Record) {
	text := must(io.ReadAll(must(gzip.NewReader(must(os.Open(path))))))
	for line := range strings.Lines(string(text)) {
		records = append(records, record.Record{Text: string(words.Append(nil, line))})
	}
	return records
}

// tally counts pictures.
type tally struct{ right, found, both float64 }

func (t *tally) add(right, found bool) {
	if right {
		t.right++
	}
	if found {
		t.found++
	}
	if right && found {
		t.both++
	}
}

func (t tally) String() string {
	return fmt.Sprintf("%.0f / %.0f", 100*t.both/t.right, 100*t.both/t.found)
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("give the folder of captions, and a list of nouns")
	}
	list := must(os.ReadFile(os.Args[2]))
	nouns, terms := must(csv.NewReader(strings.NewReader(string(list))).ReadAll()), must(thesaurus.Read(list))
	english := captions(filepath.Join(os.Args[1], "en.txt.gz"))
	fmt.Println("recall / precision in %: own word, with stem; English word with synonyms and stem; mean and most forms")
	for column, code := range languages {
		records := captions(filepath.Join(os.Args[1], code+".txt.gz"))
		var tallies [3]tally
		forms, most := 0, 0
		for _, noun := range nouns {
			truth := must(query.ParseText(fmt.Sprintf("%s, %[1]ss, %[1]ses", noun[0])))
			searches := [...]*query.Query{
				must(query.ParseText(noun[column])),
				must((&query.Reading{Stem: words.Languages{code}}).Parse(noun[column])),
				must((&query.Reading{Stem: languages, Thesaurus: terms}).Parse(noun[0])),
			}
			for i := range records {
				right := truth.Match(&english[i])
				for n, q := range searches {
					tallies[n].add(right, q.Match(&records[i]))
				}
			}
			n := len(searches[1].ScoredWords())
			forms, most = forms+n, max(most, n)
		}
		fmt.Printf("| %s | %v | %v | %v | %d, %d |\n", code, tallies[0], tallies[1], tallies[2], forms/len(nouns), most)
	}
}
