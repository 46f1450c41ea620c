package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/words"
)

// Stem is the parameter of that name, and a flag for it.
type Stem words.Languages

// MarshalJSON writes English as true, which every release takes.
func (s Stem) MarshalJSON() ([]byte, error) {
	if words.Languages(s).OnlyEnglish() {
		return []byte("true"), nil
	}
	return json.Marshal([]string(s))
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (s *Stem) UnmarshalJSON(data []byte) error {
	var entries []string
	for _, entry := range gjson.ParseBytes(data).Array() {
		entries = append(entries, entry.String())
	}
	return s.parse(entries)
}

// Set takes true, false, or codes with commas between.
func (s *Stem) Set(text string) error {
	if strings.Trim(text, ", ") == "" {
		return errors.New("it is empty")
	}
	return s.parse(strings.Split(text, ","))
}

func (s *Stem) parse(entries []string) error {
	languages, err := words.ParseLanguages(entries)
	*s = Stem(languages)
	return err
}

func (s *Stem) String() string { return cmp.Or(strings.Join(*s, ","), "false") }

// Type names the value in a command's help.
func (s *Stem) Type() string { return "languages" }
