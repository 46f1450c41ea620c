package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewater/internal/client"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/sources"
)

// selection is the records of a node's own archive that a command is to change.
type selection struct {
	client.Selection
	writer *writerFlags
	listed []sources.Version
	pages  int
}

// selectOwn reads the words and conditions of a command. It refuses a property that none of the records has, since such
// a condition holds for all of them or for none.
func (o *searchFlags) selectOwn(ctx context.Context, writer *writerFlags, source string, words []string) (*selection, error) {
	o.node = writer.Node
	search, err := o.build(ctx, words)
	if err != nil {
		return nil, err
	}
	s := &selection{Selection: client.Selection{Source: source, Search: search}, writer: writer}
	if search.Filter == "" {
		return s, nil
	}
	filter, err := cql2.Text(search.Filter)
	if err != nil {
		return nil, usagef("--where: %w", err)
	}
	for _, name := range propertiesOf(filter) {
		having := client.Search{Filter: `"properties.` + strings.ReplaceAll(name, `"`, `""`) + `" IS NOT NULL`}
		if n, err := writer.CountUpTo(ctx, client.Selection{Source: source, Search: having}, 0); err != nil {
			return nil, err
		} else if n == 0 {
			return nil, usagef("--where: no record of %s has a property named %q, so nothing was changed. "+
				"Columns of place and time have become geometry and datetime", s.scope(), name)
		}
	}
	return s, nil
}

func (s *selection) scope() string {
	if s.Source != "" {
		return fmt.Sprintf("the source %q", s.Source)
	}
	return printable(s.writer.Archive)
}

// list notes the version of each record, and shows it to visit. It says which synonyms the node added.
func (s *selection) list(ctx context.Context, notes io.Writer, visit func(sources.Listed)) error {
	return searchError(s.writer.Pages(ctx, s.Selection, func(page sources.Listing) bool {
		if s.pages++; s.pages == 1 && page.Expanded != nil {
			printExpanded(notes, fmt.Appendf(nil, `{"expanded":%s}`, page.Expanded))
		}
		for _, held := range page.Records {
			s.listed = append(s.listed, held.Version)
			visit(held)
		}
		return true
	}))
}

// checkNoneLeft is called once every listed record has stopped matching. Each page was of another moment, so a record
// whose date was corrected between two of them may be on neither.
func (s *selection) checkNoneLeft(ctx context.Context) error {
	if s.pages < 2 {
		return nil
	}
	left, err := s.writer.CountUpTo(ctx, s.Selection, 0)
	if err != nil {
		return fmt.Errorf("could not check that no match is left; it is safe to run the command again: %w", err)
	} else if left > 0 {
		return errors.New("some records that were written meanwhile still match; run the command again")
	}
	return nil
}
