package api

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
)

const changesParam = "cursor"

// parseSince reads the cursor of a request to /changes, and refuses one elsewhere.
func (s *search) parseSince(p params, chain *roster.Chain) error {
	if !strings.HasSuffix(s.http.Pattern, "/changes") {
		if p[changesParam] != nil {
			return badRequest("%s belongs to /changes; a search goes on by its next link", changesParam)
		}
		return nil
	}
	for _, name := range []string{"sortby", "near", "count", cursorParam} {
		if p[name] != nil {
			return badRequest("%s belongs to a search, and not to /changes", name)
		}
	}
	s.alliance, s.cursor = chain.Current().Alliance(), p.first(changesParam)
	if s.Since = (&planner.Since{Now: s.cursor == ""}); s.Since.Now || s.cursor == schema.FromStart {
		return nil
	}
	var ok bool
	if s.Since.Cursor, ok = changes.ParseCursor(s.cursor, s.alliance[:]); !ok {
		return badRequest("%s is not from a reply of /changes in this alliance", changesParam)
	}
	s.Since.Dropped = chain.DroppedKeys()
	return nil
}

// bindReader ties a cursor to what its reader sees at an archive's machine. One who saw otherwise would pass hidden changes for good.
func (s *search) bindReader(archive string) error {
	reader := changes.PublicReader
	if s.HasToken && s.Archives.Has(archive) {
		reader = changes.OwnReader(archive)
	} else if s.HasToken {
		reader = changes.MembersReader
	}
	if was := s.Since.Cursor.Reader; was != 0 && was != reader {
		return badRequest("%s is of a reader who sees other hidden records. If it was taken with a token, give one at a machine of the same archive, "+
			"and otherwise give none; or begin again", changesParam)
	}
	s.Since.Cursor.Reader = reader
	return nil
}

// appendChanges appends the members that a page of changes has beside those of a search. One that is refused or withheld keeps its cursor.
func (s *search) appendChanges(b []byte, result *planner.Result) []byte {
	cursor, more := s.cursor, result.Coverage.Status != coverage.Refused
	b = append(b, `,"deleted":[`...)
	if c := result.Changes; c != nil {
		cursor, more = c.Cursor.Encode(s.alliance[:]), result.More
		for i, d := range c.Deleted {
			if i > 0 {
				b = append(b, ',')
			}
			b = appendString(append(b, `{"collection":`...), d.Archive)
			b = append(appendString(append(b, `,"id":`...), d.ID), '}')
		}
	}
	if b = append(b, ']'); cursor != "" {
		b = appendString(append(b, `,"cursor":`...), cursor)
	}
	return strconv.AppendBool(append(b, `,"more":`...), more)
}

// replyForgotten tells a client which archives it must read anew, and how to go on with the others.
func (s *search) replyForgotten(w http.ResponseWriter, c *planner.Changes) error {
	return sendJSON(w, http.StatusGone, schema.Forgotten{
		Code: "Gone", Archives: c.Forgotten, Cursor: c.Cursor.Encode(s.alliance[:]),
		Description: fmt.Sprintf("%.400s cannot tell what has changed since this cursor, which is too old, or from before a purge, a loss of data or a removal from the alliance",
			strings.Join(c.Forgotten, ", ")),
	})
}
