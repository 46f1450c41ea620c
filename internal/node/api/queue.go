package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"tidewater/internal/model/schema"
	"tidewater/internal/node"
	"tidewater/internal/node/core"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

const respondAsync = "respond-async"

// prefers reports whether a request has a preference (RFC 7240).
func prefers(r *http.Request, wanted string) bool {
	for _, list := range r.Header["Prefer"] {
		for preference := range strings.SplitSeq(list, ",") {
			if name, _, _ := strings.Cut(preference, ";"); strings.EqualFold(strings.TrimSpace(name), wanted) {
				return true
			}
		}
	}
	return false
}

// preferringAsync is for a request whose 202 needs no consent.
func preferringAsync(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		r.Header.Set("Prefer", respondAsync)
		return next(w, r)
	}
}

// receipt is the reply to a request whose writes may be queued. Once one is, no handler can acknowledge anything: every success is a 202.
type receipt struct {
	http.ResponseWriter
	request *http.Request
	queued  error         // why a write was, or nil
	token   planner.Token // of the last write
	begun   bool
}

type receiptKey struct{}

// withQueue lets a request's writes be queued, if its client allows that.
func withQueue(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	if !prefers(r, respondAsync) {
		return w, r
	}
	reply := &receipt{ResponseWriter: w, request: r}
	return reply, r.WithContext(context.WithValue(node.MayQueue(r.Context()), receiptKey{}, reply))
}

func (w *receipt) WriteHeader(status int) {
	if h := w.Header(); w.queued != nil && status/100 == 2 {
		status = http.StatusAccepted
		h.Set(writeHeader, w.token.String())
		h.Set("Preference-Applied", respondAsync)
		h.Set("Location", collectionURL(baseURL(w.request), w.token.Archive)+"/writes/"+w.token.String())
	}
	w.begun = true
	w.ResponseWriter.WriteHeader(status)
}

func (w *receipt) Write(body []byte) (int, error) {
	if !w.begun {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(body)
}

func (w *receipt) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// queuedBy returns why a write of a request was only queued, or nil if none was.
func queuedBy(ctx context.Context) error {
	if reply, ok := ctx.Value(receiptKey{}).(*receipt); ok {
		return reply.queued
	}
	return nil
}

// write is the node's Write, which tells the request's receipt.
func (s *server) write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	ack, err := s.node.Write(ctx, ops)
	switch reply, ok := ctx.Value(receiptKey{}).(*receipt); {
	case ok && errors.Is(err, core.ErrQueued):
		reply.token, reply.queued = ack.Token, err
	case ok && err == nil:
		reply.token = ack.Token
	}
	return ack, err
}

// note is write for ops that change no record.
func (s *server) note(ctx context.Context, ops []store.Op) error {
	if _, err := s.write(ctx, ops); !errors.Is(err, core.ErrQueued) {
		return err
	}
	return nil
}

// errUnshown refuses a request whose reply would tell of stored records.
var errUnshown = &problem{
	status: http.StatusServiceUnavailable, Code: schema.Withheld,
	Description: "this node is cut off from its witnesses and has no home lease, so it shows none of its records: another copy of it may have deleted some",
}

// confirm acknowledges the write that a token names, and all before it, if that can be done now.
func (s *server) confirm(w http.ResponseWriter, r *http.Request) error {
	token, err := planner.ParseToken(r.PathValue("token"))
	if err != nil {
		return badRequest("%v", err)
	} else if token.Archive != s.cfg.Archive {
		return badRequest("that is the token of a write to %.80q", token.Archive)
	}
	w.Header().Set("Cache-Control", "no-store")
	if !s.node.Keeps(token.Incarnation, token.Seq) {
		return s.giveUp(w, r, token)
	}
	s.node.Permits().AwaitDeletes()
	if err := s.commit(w, r, core.EarlierDeletes()); err != nil {
		return err
	}
	switch w.Header().Del(writeHeader); {
	case !s.node.Keeps(token.Incarnation, token.Seq):
		return errUndecided
	case queuedBy(r.Context()) != nil:
		return sendWritten(w, r, http.StatusAccepted, 0)
	}
	w.Header().Set(writeHeader, token.String())
	return sendJSON(w, http.StatusOK, schema.Fate{Acknowledged: true})
}

var errUndecided = notAcknowledged(errors.New("this machine cannot tell yet whether the archive has that write"))

// giveUp tells the fate of a write that the store does not keep. Only a round shows that the store is current. No delete is
// acknowledged by it, so it waits for no reader and no debt.
func (s *server) giveUp(w http.ResponseWriter, r *http.Request, token planner.Token) error {
	lacks := s.node.GiveUp(token.Incarnation, token.Seq)
	if err := s.awaitSafe(w, r); err != nil {
		return err
	}
	switch w.Header().Del(writeHeader); {
	case queuedBy(r.Context()) != nil, s.node.Keeps(token.Incarnation, token.Seq), lacks != s.node.GiveUp(token.Incarnation, token.Seq):
		return errUndecided
	case !lacks:
		return problemf(http.StatusConflict, "this archive cannot tell whether it has that write, since it has had a new key or lost records since. "+
			"Look at the records before you send it again, which would undo any later change of them")
	}
	return problemf(http.StatusGone, "this archive does not have that write, so send it again. Its disk has gone back, or a copy of the node has taken over")
}
