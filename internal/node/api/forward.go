package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/replication/register"
	"tidewater/internal/search/planner"
)

// originOf returns when a write reached the machine that its client sent it to, and by what.
func originOf(r *http.Request) (arrival.Window, writeorder.Origin) {
	if forwarded := forward.Of(r); forwarded != nil {
		return forwarded.Origin()
	}
	return port.OriginOf(r)
}

// errLeadsNow says that the lead has come to this machine, and that the other has done nothing of a request.
var errLeadsNow = errors.New("this machine has the lead")

// atLeader runs a write here if this machine leads its archive, and otherwise has the other machine run it.
func (s *server) atLeader(next handler, there func(w http.ResponseWriter, r *http.Request, body []byte) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		switch here, err := s.node.AwaitLeader(); {
		case err != nil:
			return notAcknowledged(err)
		case here:
			return next(w, s.inThisReign(r))
		case forward.Of(r) != nil:
			return misdirected()
		}
		body, err := readBody(w, r, new(bytes.Buffer), maxUploadSize)
		if err != nil {
			return err
		}
		if err := there(w, r, body); !errors.Is(err, errLeadsNow) {
			return err
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return next(w, s.inThisReign(r))
	}
}

type reignKey struct{}

// inThisReign notes the epoch in which a request begins to read the archive.
func (s *server) inThisReign(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), reignKey{}, s.epoch()))
}

// checkReign fails a request whose reading is from an earlier epoch. The log that has been adopted since may have a write
// which failed before the request was sent, and which the reading lacked.
func (s *server) checkReign(r *http.Request) error {
	if began, _ := r.Context().Value(reignKey{}).(uint64); began != 0 && began != s.epoch() {
		return register.ErrDeposed
	}
	return nil
}

func misdirected() error {
	return problemf(http.StatusMisdirectedRequest, "the lead has just passed to the archive's other machine")
}

// awaitLine waits for a write's share of a line. One that was forwarded holds a share at its sender meanwhile, so it is sent
// back once this machine has lost the lead. The two machines would otherwise wait for each other.
func (s *server) awaitLine(r *http.Request, l line, cost int64) error {
	const poll = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(r.Context(), uploadTime)
	defer cancel()
	if forward.Of(r) != nil {
		go func() {
			for clock.Sleep(ctx, poll) {
				if here, _ := s.node.AwaitLeader(); !here {
					cancel()
				}
			}
		}()
	}
	switch err := l.Acquire(ctx, cost); {
	case errors.Is(err, context.Canceled):
		return misdirected()
	case err != nil:
		return notAcknowledged(errNoRoom)
	}
	return nil
}

func (s *server) forwardWrite(w http.ResponseWriter, r *http.Request, body []byte) error {
	if bytes.Contains(body, []byte(record.ThumbnailPath(s.cfg.Archive, ""))) && !keepsPictures(s.node.Members(), s.cfg.Archive) {
		return problemf(http.StatusConflict, "the machine that leads may run 0.5.0, which would store the address of a thumbnail in place of the picture; read the record by its id, and write that")
	}
	reply, err := s.forward(r, body)
	if err == nil {
		s.sendForwarded(w, r, reply)
	}
	return err
}

// listedAtHeader tells the machine that has forwarded a listing at which write sequence it was read.
const listedAtHeader = "Tidewater-Listed-At"

// forwardListing sends the leader's listing under a permit of this machine's, since the leader cannot withdraw it from here.
func (s *server) forwardListing(w http.ResponseWriter, r *http.Request, body []byte) error {
	var asked selection
	r.Body = io.NopCloser(bytes.NewReader(body))
	if err := readStrictly(w, r, maxSearchSize, &asked); err != nil {
		return err
	}
	read, err := s.readSelection(&asked)
	if err != nil {
		return err
	}
	account, out := s.transit.Open(), s.node.Permits().Open(r)
	defer account.Release()
	defer out.Close()
	reply, err := s.forward(r, body)
	if err != nil {
		return err
	}
	if reply.Status != http.StatusOK {
		s.sendForwarded(w, r, reply)
		return nil
	}
	if err := read.refuseOtherReading(reply.Body); err != nil {
		return err
	}
	l := listPage{selected: read, account: account, next: gjson.GetBytes(reply.Body, "next").Str}
	if l.mark.seq, err = strconv.ParseUint(reply.Header.Get(listedAtHeader), 10, 64); err != nil {
		return err
	}
	for _, listed := range gjson.GetBytes(reply.Body, "records").ForEach {
		if !l.add(listed.Get("id").Str, []byte(listed.Raw), account.Take) {
			return errNoRoom
		}
	}
	w.Header().Set(writeHeader, reply.Header.Get(writeHeader))
	return l.send(w, r, out, func() {})
}

// forward returns the leader's reply to a request, or errLeadsNow.
func (s *server) forward(r *http.Request, body []byte) (*forward.Reply, error) {
	const attempts, pause = 20, 50 * time.Millisecond
	defer port.Working(r)()
	place := placeIn(r.Context())
	port.NoWrite(r) // no write of this machine need wait for its ids
	header := http.Header{}
	for _, name := range []string{"Authorization", "Content-Type", "If-Match", "If-None-Match", sources.SavedHeader} {
		if values, given := r.Header[name]; given {
			header[name] = values
		}
	}
	for range attempts {
		req := forward.Request{Method: r.Method, URI: r.URL.RequestURI(), Header: header, Body: body, Base: baseURL(r)}
		if reply, err := s.node.Forwarder().Send(req, place.Arrived(), place.Origin()); err != nil {
			return nil, notAcknowledged(err)
		} else if reply.Status == http.StatusForbidden && !s.cfg.OfMirror { // a sealed node forwards nothing
			return nil, notAcknowledged(errors.New("the mirror still leads, and has yet to learn that the archive is no longer sealed"))
		} else if reply.Status != http.StatusMisdirectedRequest {
			return reply, nil
		}
		time.Sleep(pause)
		if here, err := s.node.AwaitLeader(); err != nil {
			return nil, notAcknowledged(err)
		} else if here {
			return nil, errLeadsNow
		}
	}
	return nil, notAcknowledged(errors.New("each of the archive's machines says that the other has the lead"))
}

// sendForwarded passes on the leader's reply. A record in it leaves only while the archive holds back its delete, as
// for a get. If the archive will not, the write is acknowledged without it.
func (s *server) sendForwarded(w http.ResponseWriter, r *http.Request, reply *forward.Reply) {
	account := s.transit.Open()
	defer account.Release()
	if !account.Take(len(reply.Body)) { // it is too late to refuse
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(memory.Patience))
	}
	reply.Header.Del("Connection")
	maps.Copy(w.Header(), reply.Header)
	write := func() {
		w.WriteHeader(reply.Status)
		_, _ = w.Write(reply.Body) // a client that has left cannot be told
	}
	if reply.Header.Get("ETag") == "" {
		sendSlowly(w, account, write)
		return
	}
	held, now := permit.NewLease(r, s.node, s.transit, s.log), time.Now()
	defer held.Close()
	req, _ := params{}.options() // the defaults are valid
	req.Memory, req.HasToken = account, true
	held.Start(arrival.Receipt{Whole: now, Ready: now, Read: now}, &req)
	hit, err := s.find(req, s.cfg.Archive, gjson.GetBytes(reply.Body, "id").Str, func(req planner.Request) planner.Result {
		return held.Search(context.WithoutCancel(r.Context()), req)
	})
	if err != nil || record.ETag(hit.Body) != reply.Header.Get("ETag") { // another record may have taken its id
		w.Header().Del("Content-Type")
		w.Header().Del("Content-Length")
		w.WriteHeader(reply.Status)
		return
	}
	held.Cover([]planner.Hit{hit})
	sendSlowly(w, account, func() { port.SendRecords(w, r, held, write) })
}
