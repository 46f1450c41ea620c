package api

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/files/datafile"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/schema"
	"tidewater/internal/node"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/port"
)

func (s *server) ready(w http.ResponseWriter, r *http.Request) error {
	port.AwaitBacklog(r) // a node that still owes replies from before a pause should be sent no more
	if err := s.node.Ready(); err != nil {
		return problemf(http.StatusServiceUnavailable, "%v", err)
	}
	reply := map[string]any{"ready": true, "archive": s.cfg.Archive}
	if s.hasToken(r) {
		reply["has_token"] = true
	}
	return sendJSON(w, http.StatusOK, reply)
}

var linkNames = [...]string{wire.Cold: "cold", wire.Up: "up", wire.Down: "down"}

func (s *server) network(w http.ResponseWriter, r *http.Request) error {
	members, err := s.node.ShowMembers(r.Context())
	if err != nil {
		return problemf(http.StatusServiceUnavailable, "%v", err)
	}
	reply := schema.Network{Archive: s.cfg.Archive, ForksMerged: s.node.Chain().Current().Forks(), Local: s.node.Local(), Shelves: s.shelvesFor(r), Sources: s.sourcesFor(r)}
	if p := s.node.Pairing(); p != nil {
		reply.Pair = &schema.Pair{Mirror: s.cfg.OfMirror, State: p.State.String(), Leads: p.State.Leads(), InStep: p.InStep, Epoch: p.Epoch, BacklogBytes: p.Backlog}
	}
	for _, m := range s.asSeenBy(r, members) {
		out := schema.Member{
			Archive: m.Archive, ManifestVersion: m.Version, MayLag: m.MayLag, Fresh: m.Fresh, ByMirror: m.ByMirror, Synced: m.Synced, Records: m.Records,
			Roster: roster.NumberOf(m.Roster), RosterVersion: m.Roster, Forked: m.Forked, OnceAlone: m.OnceAlone, PartTime: m.PartTime, KnowsPartTime: m.KnowsPartTime,
			Link: linkNames[m.Link.State], Unreachable: m.Unreachable, About: m.About, Line: lineOf(m.Link, m.Relay),
			Version: m.Release, Unsupported: m.Link.Unsupported, RoundTripMS: milliseconds(m.Link.RTT), LoadMS: milliseconds(m.Load),
		}
		if signedIn(r) || isLocal(r) { // a visitor learns neither the node's load nor whom to stop
			out.Harm = m.Harm
		}
		if m.Mirror != nil {
			out.Mirror = &schema.Mirror{
				Named: m.Mirror.Named, Link: linkNames[m.Mirror.Link.State], RoundTripMS: milliseconds(m.Mirror.Link.RTT), LoadMS: milliseconds(m.Mirror.Load),
			}
		}
		if out.BBox, out.Interval = extentOf(m); m.Known {
			out.AgeMS, out.Pledge = new(m.Age.Milliseconds()), m.Pledge.String()
		}
		reply.Members = append(reply.Members, out)
	}
	return s.sendLargeJSON(w, r, reply)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (s *server) places(w http.ResponseWriter, r *http.Request) (err error) {
	places := []byte(`{"type":"FeatureCollection","features":[]}`)
	if s.cfg.Places != "" {
		if places, err = os.ReadFile(s.cfg.Places); err != nil {
			return err
		}
		if err = datafile.CheckPlaces(places); err != nil {
			return problemf(http.StatusInternalServerError, "the node's places file: %v", err)
		}
	}
	return s.sendDocument(w, r, geoJSONType, places)
}

func (s *server) roster(w http.ResponseWriter, r *http.Request) error {
	return s.sendDocument(w, r, "application/x-pem-file", s.node.Chain().File())
}

const maxRosterEntrySize = 1 << 20

// extendRoster needs no token: a steward's signature is the authority.
func (s *server) extendRoster(w http.ResponseWriter, r *http.Request) error {
	if err := checkFlags(r); err != nil {
		return err
	}
	var entry bytes.Buffer
	account := s.transit.Open()
	defer account.Release()
	if err := receive(w, r, account, &entry, maxRosterEntrySize); err != nil {
		return err
	}
	switch err := s.node.SubmitRoster(entry.Bytes()); {
	case errors.Is(err, node.ErrNodeOnly):
		arrived, from := port.OriginOf(r)
		reply, err := s.node.Forwarder().Send(forward.Request{Method: r.Method, URI: r.URL.RequestURI(), Body: entry.Bytes()}, arrived, from)
		if err != nil {
			return notAcknowledged(err)
		}
		s.sendForwarded(w, r, reply)
		return nil
	case errors.Is(err, roster.ErrForged):
		return problemf(http.StatusForbidden, "%v", err)
	case errors.Is(err, roster.ErrFork), errors.Is(err, roster.ErrGap), errors.Is(err, roster.ErrUnsettled):
		return problemf(http.StatusConflict, "%v", err)
	case err != nil:
		return badRequest("%v", err)
	}
	return sendJSON(w, http.StatusOK, map[string]uint64{"roster": s.node.Chain().Current().Number})
}
