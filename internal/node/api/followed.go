package api

import (
	"io"
	"net/http"

	"github.com/VictoriaMetrics/metrics"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/sources"
)

// sourceStates returns none at a mirror, unless it has lost its node. Nobody is then known to follow them.
func (s *server) sourceStates() []schema.Source {
	states := s.sources()
	if s.cfg.OfMirror && (s.node == nil || !s.node.Forwarder().Linked()) {
		for _, name := range s.cfg.NodeSources() {
			states = append(states, schema.Source{Name: name, Failing: true, Problem: "only the node follows it, and this mirror has no link to the node"})
		}
	}
	return states
}

// followed has schema.Source.Rows for each source that the archive's node follows.
type followed map[string]*idset.Set

func (s *server) followed() followed {
	all := followed{}
	if s.cfg.OfMirror {
		for _, name := range s.cfg.NodeSources() {
			all[name] = nil
		}
	}
	for _, state := range s.sources() {
		all[state.Name] = state.Rows
	}
	return all
}

// from returns the sources.Listed.FollowedFrom of a record.
func (all followed) from(id string, body []byte) string {
	if len(all) == 0 {
		return ""
	}
	source := sources.Of(body)
	if rows, is := all[source]; !is || rows != nil && !rows.HasAny([]uint64{idset.Hash(id)}) {
		return ""
	}
	return source
}

// sourcesFor returns the state of the node's sources. Their problems may name hosts and quote rows, so only the operator gets those.
func (s *server) sourcesFor(r *http.Request) []schema.Source {
	states, current := s.sourceStates(), s.cfg.Current()
	if (s.cfg.Public || current.ReaderTokens != nil) && !sameToken(bearer(r), current.WriteToken) {
		for i := range states {
			states[i].Problem = ""
		}
	}
	return states
}

func (s *server) writeSources(w io.Writer) {
	states := s.sourceStates()
	family := func(name string, value func(schema.Source) int64) {
		for _, state := range states {
			metrics.WriteGaugeUint64(w, metricPrefix+name+`{source="`+state.Name+`"}`, uint64(max(value(state), 0)))
		}
	}
	family("source_last_success_timestamp_seconds", func(s schema.Source) int64 { return s.LastSuccess.Unix() })
	family("source_bad_rows", func(s schema.Source) int64 { return int64(s.BadRows) })
	family("source_failing", func(s schema.Source) int64 { return map[bool]int64{true: 1}[s.Failing] })
}
