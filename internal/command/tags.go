package command

import (
	"context"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/client"
)

// tagsFlag is --keyword or --instrument. Its value is a list, as a line of CSV is. But a tag may have a comma too,
// so a value that could be either is refused.
type tagsFlag struct {
	tags *[]string
	// lists are the values that were cut at commas.
	lists []string
}

func (f *tagsFlag) String() string              { return strings.Join(*f.tags, ",") }
func (f *tagsFlag) Type() string                { return "stringSlice" }
func (f *tagsFlag) GetSlice() []string          { return *f.tags }
func (f *tagsFlag) Append(tag string) error     { return f.Replace(append(*f.tags, tag)) }
func (f *tagsFlag) Replace(tags []string) error { *f.tags = tags; return nil }

func (f *tagsFlag) Set(value string) error {
	if strings.TrimSpace(value) == "" {
		return f.Append("")
	}
	reader := csv.NewReader(strings.NewReader(value))
	reader.FieldsPerRecord = -1
	lines, err := reader.ReadAll()
	if err != nil {
		return err
	}
	tags := slices.Concat(lines...)
	if len(tags) > 1 {
		if slices.ContainsFunc(tags, func(tag string) bool { return tag != strings.TrimSpace(tag) }) {
			return oneOrSeveral(value)
		}
		f.lists = append(f.lists, value)
	}
	return f.Replace(append(*f.tags, tags...))
}

func oneOrSeveral(value string) error {
	return usagef(`%q could be one tag or several. For one, write '"%[1]s"', in double quotes that the shell keeps. For several, repeat the flag`, value)
}

// checkTagLists refuses a list whose whole text is the tag of a record, such as 1,2-dichloroethane.
func (o *searchFlags) checkTagLists(ctx context.Context) error {
	isTag := func(s client.Search) bool {
		s.Collections, s.Exclude, s.After, s.Limit = o.search.Collections, o.search.Exclude, o.search.After, 1
		page, err := o.node.Search(ctx, s)
		return err == nil && len(page.Features) > 0 // the search itself will say what is wrong or missing
	}
	for _, list := range o.keywords.lists {
		if isTag(client.Search{Keywords: []string{list}}) {
			return fmt.Errorf("--keyword %w", oneOrSeveral(list))
		}
	}
	for _, list := range o.instruments.lists {
		if isTag(client.Search{Instruments: []string{list}}) {
			return fmt.Errorf("--instrument %w", oneOrSeveral(list))
		}
	}
	return nil
}
