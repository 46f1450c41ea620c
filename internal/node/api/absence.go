package api

import (
	"cmp"
	"context"
	"net/http"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/node/port"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/transport/ask"
)

// A 404 for an unknown archive, or for an id in every archive, says that no later roster has a member with that record.
// Beats show that at a node: a newcomer writes nothing while any node can be sure of an earlier roster. No newcomer waits
// for a mirror, so there half of the members must confirm the roster after the request has come.

// coversNewcomers reports whether a search is complete, by a roster that lacks no member which had written when it began.
func (s *server) coversNewcomers(result *planner.Result) bool {
	return result.Coverage.Status == coverage.Complete && (!s.cfg.OfMirror || result.RosterEchoed)
}

// unknown returns a 404 if a search of one name shows that no archive of that name holds a record, and otherwise a 503.
// A machine that is not ready may have forgotten a later roster.
func (s *server) unknown(r *http.Request, result *planner.Result, name string) error {
	unlisted := func() bool { return s.node.Ready() == nil && !s.isCollection(name) }
	if result.Coverage.Status == coverage.Complete && unlisted() && (s.coversNewcomers(result) || s.callRoll(r, name) && unlisted()) {
		return noCollection(name)
	}
	return cannotSay(result)
}

// callRoll reports whether half of the members show no later roster now. Any ask brings a member's, so it asks for one id.
func (s *server) callRoll(r *http.Request, id string) bool {
	req := planner.Request{
		Query: query.AnyID(id), Page: query.Page{Limit: 1, Count: true}, After: askingEvery(s.node.Chain().Current()),
		Deadline: ask.DefaultDeadline, MaxFanout: -1,
	}
	result := s.inTurn(r, port.ReceiptOf(r), &req, func() planner.Result { return s.node.Search(context.WithoutCancel(r.Context()), req) })
	if result.Release != nil {
		result.Release()
	}
	return result.RosterEchoed
}

// askingEvery returns tokens for no write at all, which make a planner ask each member whatever its manifest says.
func askingEvery(members *roster.Roster) (tokens []planner.Token) {
	for _, archive := range members.Archives() {
		tokens = append(tokens, planner.Token{Archive: archive})
	}
	return tokens
}

// unlisted returns the error for a name that this machine's roster lacks.
func (s *server) unlisted(r *http.Request, name string) error {
	result := s.node.Search(context.WithoutCancel(r.Context()), planner.Request{
		Query: query.All(), Archives: query.Archives{Only: []string{name}}, Page: query.Page{Limit: 1},
		Deadline: ask.DefaultDeadline, MinCoverage: 1,
	})
	return s.unknown(r, &result, name)
}

func cannotSay(result *planner.Result) error {
	return problemf(http.StatusServiceUnavailable, "%s", cmp.Or(result.Refusal, "this node is not sure of its roster yet; try again"))
}
