package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/node"
	"tidewater/internal/node/core"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

const writeHeader = "Tidewater-Write"

func notAcknowledged(err error) error {
	return problemf(http.StatusServiceUnavailable, "not acknowledged, try again: %v", err)
}

type placeKey struct{}

// withPlace gives a request its place in the order of writes, before its body is read.
// Its context does not end when its client stops sending, since that client may still listen.
func (s *server) withPlace(r *http.Request) (_ *http.Request, leave func()) {
	p := s.order.Join(originOf(r))
	return r.WithContext(context.WithValue(context.WithoutCancel(r.Context()), placeKey{}, p)), p.Leave
}

// placeIn returns the place that withPlace gave a request.
func placeIn(ctx context.Context) *writeorder.Place {
	p, _ := ctx.Value(placeKey{}).(*writeorder.Place)
	return p
}

// fence comes before a request reads all the records of a kind, so that no earlier write adds one behind it.
func fence(r *http.Request) {
	defer port.Working(r)()
	port.NoWrite(r)
	placeIn(r.Context()).Fence()
}

func fenced(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		fence(r)
		return next(w, r)
	}
}

func idsOf(ops []store.Op) idset.Set {
	hashes := make([]uint64, len(ops))
	for i, op := range ops {
		hashes[i] = idset.Hash(op.ID)
	}
	return idset.Of(hashes)
}

// commit writes ops, and on success sets the header that acknowledges them. Each op must have its ID.
func (s *server) commit(w http.ResponseWriter, r *http.Request, ops ...store.Op) error {
	return s.writeInTurn(w, r, batch{ids: idsOf(ops), ops: ops})
}

// awaitSafe returns once all that the store holds is as safe as an acknowledged write. It follows any reading from which
// a writer could conclude that its work is done, since the store also holds writes that the mirror or the witnesses lack.
func (s *server) awaitSafe(w http.ResponseWriter, r *http.Request) error { return s.commit(w, r) }

// A plan chooses ops by what is stored.
type plan func(*store.Snapshot) ([]store.Op, error)

// commitChosen is commit for the ops of a plan, whose ids must be among those asked for. There may be none: it is then awaitSafe.
// No other write to any of those takes effect between the making of the plan and its ops.
func (s *server) commitChosen(w http.ResponseWriter, r *http.Request, asked []store.Op, p plan) error {
	return s.writeInTurn(w, r, batch{ids: idsOf(asked), plan: func(snap *store.Snapshot) ([]store.Op, error) {
		ops, err := p(snap)
		return append(ops, hidingsLeftOut(asked, ops, snap.Clock())...), err
	}})
}

// hidingsLeftOut returns a core.HiddenAlready for each hiding that was asked for, and is not written. An earlier attempt may have made it, so
// the reply waits for that one's readers and debt, whatever the plan's reason.
func hidingsLeftOut(asked, written []store.Op, clock record.Time) (waits []store.Op) {
	var ids idset.Set
	for _, op := range asked {
		if op.Kind != store.Entry && (!op.Restricts() || property.AccessOf(op.Record).At(clock) == property.Public) {
			continue
		}
		if ids == nil {
			ids = idsOf(written)
		}
		if !ids.HasAny([]uint64{idset.Hash(op.ID)}) {
			waits = append(waits, core.HiddenAlready(op.ID))
		}
	}
	return waits
}

func (s *server) choose(p plan) ([]store.Op, error) {
	snap, err := s.node.Snapshot()
	if err != nil {
		return nil, notAcknowledged(err)
	}
	defer snap.Release()
	ops, err := p(snap)
	if err != nil && s.node.Local().Withholds { // it may quote a record
		return nil, errUnshown
	}
	return ops, err
}

// batch is one write: its ops, or a plan that chooses them from among ids. Either all are deletes, or none is.
type batch struct {
	ids  idset.Set
	ops  []store.Op
	plan plan
	// echo, unless it is nil, is the permit by which the record will be sent back.
	echo *permit.Local
}

func (s *server) writeInTurn(w http.ResponseWriter, r *http.Request, b batch) error {
	defer port.Working(r)()
	var ack core.Ack
	var endDelete func(permit.Removal)
	ctx := node.WaitingSince(r.Context(), time.Now())
	s.order.InEpoch(s.epoch())
	err := placeIn(ctx).InTurn(b.ids, b.plan != nil, func(queued func()) (err error) {
		if b.echo != nil {
			b.echo.Fill(b.ids, 0) // a delete that ends from now on waits for the echo, or for a refusal
		}
		if b.plan != nil {
			if b.ops, err = s.choose(b.plan); err != nil {
				return err
			}
		}
		if err = s.noteGuards(ctx, b.ops); err != nil {
			return err
		}
		if len(b.ops) > 0 {
			b.ops[0].Age = func() time.Duration { return time.Since(placeIn(ctx).Arrived().Earliest) }
			if b.ops[0].Queued = queued; b.ops[0].Kind == store.Delete {
				endDelete = s.node.Permits().BeginDelete()
			}
		}
		if ack, err = s.write(ctx, b.ops); b.echo != nil {
			b.echo.Fill(b.ids, ack.Token.Seq)
		}
		// An import with no ops acknowledges records that it found unchanged.
		if endDelete == nil && !store.Refused(err) && len(b.ids) > 0 {
			s.rewrites.note(b.ids)
		}
		return err
	})
	if endDelete != nil {
		if r := removalBy(b, ack, err); r.Seq == permit.UnknownSeq {
			go endDelete(r) // a 503 promises nothing, and whatever acknowledges the delete later waits too
		} else {
			endDelete(r)
		}
	}
	for wait := ack.Hold(); wait > 0; wait = ack.Hold() { // after the turn, so that it holds up no other write
		time.Sleep(wait)
	}
	if errors.Is(err, core.ErrQueued) {
		err = nil // the request's receipt makes its reply a 202
	}
	if err == nil && (b.plan != nil || len(b.ops) == 0) {
		err = s.checkReign(r)
	}
	if err != nil {
		return s.refusal(r, err)
	}
	if queuedBy(ctx) == nil {
		w.Header().Set(writeHeader, ack.Token.String())
	}
	return nil
}

// removalBy returns what the outcome of some deletes says of their records.
func removalBy(b batch, ack core.Ack, err error) permit.Removal {
	switch {
	case err == nil, errors.Is(err, store.ErrNotFound):
		return permit.Removal{IDs: idsOf(b.ops), Seq: ack.Token.Seq}
	case store.Refused(err), b.echo != nil: // a patch is a delete only to be refused
		return permit.Removal{}
	}
	return permit.Removal{IDs: idsOf(b.ops), Seq: permit.UnknownSeq}
}

// refusal words the failure of a write for its client.
func (s *server) refusal(r *http.Request, err error) error {
	_, worded := errors.AsType[*problem](err)
	switch {
	case worded:
		return err
	case errors.Is(err, store.ErrExists):
		return problemf(http.StatusConflict, "%v; replace it with PUT or by bulk", err)
	case errors.Is(err, store.ErrNotFound):
		return noRecord(s.cfg.Archive, r.PathValue("id"))
	case errors.Is(err, store.ErrUncovers):
		return problemf(http.StatusConflict, "%v; keep its %s, or give its %s and %s; nothing was written", err, record.SourceProperty, record.VisibilityProperty, record.EmbargoProperty)
	case errors.Is(err, store.ErrChanged):
		return problemf(http.StatusPreconditionFailed, "%v; read it again for its ETag", err)
	case errors.Is(err, core.ErrAlone):
		p, _ := errors.AsType[*problem](notAcknowledged(err))
		p.MaxBytes = core.LoneWrite
		return p
	case errors.Is(err, store.ErrLongEntry):
		p, _ := errors.AsType[*problem](problemf(http.StatusRequestEntityTooLarge, "%v; nothing was written", err))
		p.MaxBytes = core.LoneWrite
		return p
	case errors.Is(err, witness.ErrSealed):
		return problemf(http.StatusForbidden, "%v", err)
	}
	return notAcknowledged(err)
}

// precondition returns what If-Match and If-None-Match ask of the stored record (RFC 9110), or nil.
func precondition(r *http.Request) store.Condition {
	match, noneMatch := entityTags(r, "If-Match"), entityTags(r, "If-None-Match")
	if match == nil && noneMatch == nil {
		return nil
	}
	return func(stored []byte) bool {
		tag := record.ETag(stored)
		is := func(given string) bool { return given == "*" || given == tag || `"`+given+`"` == tag }
		return (match == nil || slices.ContainsFunc(match, is)) && !slices.ContainsFunc(noneMatch, is) && !slices.Contains(noneMatch, "W/"+tag)
	}
}

// entityTags is nil only if the header is absent. An empty one matches nothing.
func entityTags(r *http.Request, header string) (tags []string) {
	for _, list := range r.Header.Values(header) {
		for tag := range strings.SplitSeq(list, ",") {
			tags = append(tags, strings.TrimSpace(tag))
		}
	}
	return tags
}
