package server

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
)

var errNoTransfer = errors.New("the transfer was cut off")

// command does a request that may take long, and returns the payload of its reply.
func (c *Session) command(req *shelf.Request, parts []index.Part, stop func() bool) ([]byte, error) {
	switch req.Op {
	case shelf.OpSurvey:
		return c.survey(c, req)
	case shelf.OpRead:
		return c.readPiece(req)
	case shelf.OpRemains:
		return c.remains(req.Digest, req.At)
	case shelf.OpEntries:
		return c.nextEntries(req, stop)
	case shelf.OpSlice:
		return c.entries.answerSlice(req, stop)
	case shelf.OpMake:
		return c.entries.answerMake(req, stop)
	case shelf.OpFolded:
		c.entries.noteFolded(req.Names)
		return nil, nil
	case shelf.OpSketch:
		return c.sketch(req, stop)
	case shelf.OpHold:
		for _, name := range req.Names {
			if f := c.use(name, c.cfg.Host.Now()); f != nil {
				f.wantedAt.Store(int64(c.cfg.Host.Now()))
				f.release()
			}
		}
		return nil, nil
	case shelf.OpPut:
		return nil, c.put(req, stop)
	case shelf.OpSeal:
		return encoded(c.seal(req))
	case shelf.OpAbandon:
		if t, ok := c.take(req.Transfer); ok {
			t.close()
		}
		return nil, nil
	}
	if err := c.obey(req.Epoch, nil); err != nil {
		return nil, err
	}
	switch req.Op {
	case shelf.OpKeep:
		return encoded(c.fetch(req, stop))
	case shelf.OpMend:
		return c.mend(req, stop)
	case shelf.OpMerge:
		return c.merge(req, parts, stop)
	default:
		return nil, c.drop(req.Digest.Name(), req.At)
	}
}

func encoded(d *shelf.Description, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return d.Append(nil), nil
}

func (s *Server) readPiece(req *shelf.Request) ([]byte, error) {
	f := s.use(req.Digest.Name(), s.cfg.Host.Now())
	if f == nil {
		return nil, lack{byte(shelf.LacksFiles)}
	}
	defer f.release()
	if req.At >= uint64(f.Pieces()) {
		return nil, nil
	}
	return f.Scrub(int(req.At))
}

func (s *Server) sketch(req *shelf.Request, stop func() bool) ([]byte, error) {
	f := s.use(req.Digest.Name(), s.cfg.Host.Now())
	if f == nil {
		return nil, lack{byte(shelf.LacksFiles)}
	}
	defer f.release()
	if made := s.byproduct(f, sketchSuffix); made != nil {
		return made, nil
	}
	return f.Sketch(stop)
}

func (c *Session) put(req *shelf.Request, stop func() bool) (err error) {
	t, ok := c.take(req.Transfer)
	if !ok {
		d, err := c.begin()
		if err != nil {
			return err
		}
		t = transfer{draft: d, close: func() { c.end(d) }}
	}
	if t.draft == nil || t.draft.size != req.At {
		err = errNoTransfer
	} else if _, err = t.draft.Write(req.Data); err == nil {
		c.putBack(req.Transfer, t, stop)
		return nil
	}
	t.close()
	return err
}

func (c *Session) seal(req *shelf.Request) (*shelf.Description, error) {
	t, ok := c.take(req.Transfer)
	if !ok {
		return nil, errNoTransfer
	}
	defer t.close()
	if t.draft == nil || t.draft.digest() != req.Digest {
		return nil, errors.New("what has arrived has another digest")
	}
	return c.install(t.draft)
}

// fetch copies a segment from the first source that has it, unless this shelf has a sound copy.
func (s *Server) fetch(req *shelf.Request, stop func() bool) (*shelf.Description, error) {
	described, _ := s.keep(req.Digest) // a copy that cannot be described is replaced
	failures := []error{fmt.Errorf("no shelf has given a copy of %s", req.Digest)}
	for i := 0; i < len(req.Sources) && described == nil; i++ {
		d, err := s.begin()
		if err != nil {
			return nil, err
		}
		if err = shelf.Download(d, s.cfg.Host, &req.Sources[i], req.Digest, int64(req.At), stop); err == nil {
			described, err = s.install(d)
		}
		s.end(d)
		failures = append(failures, err)
	}
	if described == nil {
		return nil, errors.Join(failures...)
	}
	return described, nil
}

// merge writes the live records of some parts as new segments, of at most req.At docs each.
func (s *Server) merge(req *shelf.Request, parts []index.Part, stop func() bool) (_ []byte, err error) {
	var regions index.Regions
	if len(parts) == 0 || len(req.Written) != len(parts) || req.At == 0 || req.At > index.MaxDocs || copy(regions[:], req.Data) != len(regions) {
		return nil, wire.ErrMalformed
	}
	for i := range parts {
		parts[i].Written = req.Written[i]
	}
	var cut *index.Cut
	outputs := make([]io.Writer, 1)
	if !req.Afresh {
		if cut, err = index.NewCut(parts, &regions, int(req.At), stop); err != nil {
			return nil, err
		}
		outputs = make([]io.Writer, cut.Pieces())
	}
	for i := range outputs {
		d, err := s.begin()
		if err != nil {
			return nil, err
		}
		defer s.end(d)
		outputs[i] = d
	}
	var m shelf.Merged
	if req.Afresh {
		m.Moved, err = index.Mend(outputs[0], parts, nil, stop)
	} else {
		like := slices.MaxFunc(parts, func(a, b index.Part) int { return a.Source.Len() - b.Source.Len() })
		m.Moved, err = cut.Moved, cut.Deal(0, outputs, like.Source.(*index.Segment), stop)
	}
	for i := 0; i < len(outputs) && err == nil; i++ {
		var described *shelf.Description
		if described, err = s.install(outputs[i].(*draft)); err == nil {
			m.Outputs = append(m.Outputs, *described)
		}
	}
	if err != nil {
		return nil, err
	}
	return m.Append(nil), nil
}
