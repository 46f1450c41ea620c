package link

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
)

// A note is a message on the stream that resolves an exchange:
//
//	| verb u8 | the request's number u64, little endian | kind u8 | body |
//
// The asker chases a request once, and the peer answers with one of the other verbs. Notes keep their
// order. So each request and reply is delivered once or the connection ends, whatever befalls datagrams.
type note struct {
	verb   verb
	number uint64
	kind   wire.Kind
	body   []byte
}

type verb uint8

const (
	chased   verb = iota // here is the request again
	hadCome              // it had come, and any reply takes the stream
	missed               // it had not come until now, and any reply takes the stream
	repeated             // here is its reply again
	notKept              // its reply was sent, and is no longer kept
)

const (
	// noteKind is the kind of a note's frames. It falls in the search lane.
	noteKind wire.Kind = 127
	noteHead int       = 10
)

// chase runs when a reply is overdue. Until the request is resolved the link's others take the stream,
// so a peer that is slow, paused or cut off meets TCP's flow control and timeouts.
func (r *oldRequest) chase() {
	c := r.conn
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	switch x := c.exchanges; {
	case x == nil || x.find(r.number) < 0:
	case !r.extended && c.link.core.cfg.Port.Unread(): // this process is behind, and the reply may be there
		r.extended = true
		r.timer.Reset(replySlack)
	default:
		r.overdue = true
		x.overdue++
		c.link.core.awaited.Add(-1)
		c.link.core.chased.Add(1)
		c.noteLocked(note{chased, r.number, r.kind, r.body})
	}
}

// noteLocked sends a note or breaks the connection.
func (c *Conn) noteLocked(n note) {
	b := binary.LittleEndian.AppendUint64(append(make([]byte, 0, noteHead+len(n.body)), byte(n.verb)), n.number)
	b = append(append(b, byte(n.kind)), n.body...)
	c.streamOwnLocked(message{kind: noteKind, use: forChase, body: b})
}

func (c *Conn) receiveNote(b []byte) error {
	if len(b) < noteHead || len(b) > noteHead+oldMaxLetter {
		return ErrBadFrame
	}
	n := note{verb(b[0]), binary.LittleEndian.Uint64(b[1:]), wire.Kind(b[9]), b[noteHead:]}
	news, err := c.takeNote(n)
	if news {
		c.link.core.deliver(wire.ReturnAddress{Machine: c.link.id}, n.kind, n.body)
	}
	return err
}

// takeNote reports whether the note holds a message that has not been delivered.
func (c *Conn) takeNote(n note) (news bool, err error) {
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	x := c.exchanges
	switch {
	case c.cause != nil:
		return false, c.cause
	case x == nil || n.verb > notKept:
		return false, ErrBadFrame
	case n.verb == chased:
		return c.answerChaseLocked(n.number), nil
	case !c.closeLocked(n.number) || n.verb == hadCome:
		return false, nil
	case n.verb == notKept:
		return false, errReplyLost
	}
	x.proven = false
	c.link.core.lost.Add(1)
	return n.verb == repeated, nil
}

// answerChaseLocked reports whether the request had not come before.
func (c *Conn) answerChaseLocked(number uint64) (news bool) {
	x, answer := c.exchanges, note{verb: notKept, number: number}
	if !x.seen.has(number) {
		x.seen.add(number)
		x.drafts.drop(label{number: number})
		answer.verb = missed
	} else if i := slices.IndexFunc(x.owed, func(d oldDebt) bool { return d.number == number }); i >= 0 {
		x.owed = slices.Delete(x.owed, i, i+1)
		answer.verb = hadCome
	} else if reply, body, ok := c.link.core.replies.find(c, number); ok {
		answer.verb, answer.kind, answer.body = repeated, reply.kind, body
	}
	c.noteLocked(answer)
	return answer.verb == missed
}
