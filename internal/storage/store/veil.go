package store

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// The notes of a source outlast its records, and its name may say as much as they did. So a purge veils the notes of each source that
// has no record left: it files them under a hash of the name. The log always has the name, and the next note of that source unveils them all.

// veilPrefix begins what stands for a veiled source. No source has this byte.
const veilPrefix = "\xfc"

// notePrefixes has those of a source's notes, each before any that it begins with.
var notePrefixes = [...]string{guardPrefix, deleterPrefix, settingPrefix}

func veiled(source string) string {
	return fmt.Sprintf("%s%.8x", veilPrefix, sha256.Sum256([]byte(source)))
}

// notedSource returns the source of which a batch is a note.
func notedSource(name string) (prefix, source string) {
	for _, prefix := range notePrefixes {
		if source, is := strings.CutPrefix(name, prefix); is {
			return prefix, source
		}
	}
	return "", ""
}

// NotedAs returns the name by which Guards and Deleters know a source.
func (snap *Snapshot) NotedAs(source string) string {
	if len(snap.senders) == 0 {
		return source
	}
	hash := veiled(source)
	for _, prefix := range notePrefixes {
		if _, has := snap.senders[prefix+hash]; has {
			return hash
		}
	}
	return source
}

// refile moves all the notes of a source to another name.
func (all senders) refile(from, to string) {
	for _, prefix := range notePrefixes {
		if note, has := all[prefix+from]; has {
			if delete(all, prefix+from); note.seq > all[prefix+to].seq {
				all[prefix+to] = note
			}
		}
	}
}

// unveilFor comes before a batch with some name is taken in.
func (all senders) unveilFor(name string) {
	if _, source := notedSource(name); source != "" {
		all.refile(veiled(source), source)
	}
}

// withVeiled returns the batches with the notes of some sources veiled.
func (all senders) withVeiled(sources map[string]bool) senders {
	all = maps.Clone(all)
	for source := range sources {
		all.refile(source, veiled(source))
	}
	return all
}

// emptiedSources returns those that have notes and no record outside the shelves. It leaves out senders, whose names are those of
// nodes and are compared by their parts.
func (s *Store) emptiedSources() map[string]bool {
	snap := s.Snapshot()
	defer snap.Release()
	view, emptied := snap.For(property.Own), map[string]bool{}
	for name := range snap.senders {
		_, source := notedSource(name)
		if source == "" || source[0] >= veilPrefix[0] || strings.HasPrefix(source, "node:") || emptied[source] {
			continue
		}
		var found Result
		err := found.Search(view.parts, snap.archive, query.AnyTag(record.SourceTerm(source)), query.Page{Limit: 1}, Fetch{}, nil)
		if err == nil && len(found.Hits) == 0 {
			emptied[source] = true
		}
	}
	return emptied
}
