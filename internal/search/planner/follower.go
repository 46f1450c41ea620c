package planner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// backlogWave is how many targets are asked first when the last page had no room for all changes. They are likely to fill this one.
	backlogWave = 16
	// firstShares is how many pages of records the first replies may bring together.
	firstShares = 2
	// mostOpen is how many windows a cursor may leave open while it goes round. It stays with any further one, and so stays short.
	mostOpen = 4
	// mostOvertaken is the same for places that are changes.Overtaken.
	mostOvertaken = 16
)

// follower is the stage that gets a page of changes, in place of the asker. The page has the targets' changes in order of id,
// from the cursor's First and round, up to the first target whose window it cannot end. So one more window is open at most.
//
// Each target sends its changes if they are within its share, and otherwise their number. Those that the page then needs are
// asked for exactly as many as it has room for. A reply is used whole or not at all, and only one that is used moves a place.
type follower struct {
	fanout
	queue   *queue
	checker *checker

	feeds    []feed // in the page's order
	begun    int    // how many of them have been posted an ask
	oversize bool
}

// feed is the asks to one target, and its latest reply.
type feed struct {
	*target
	asking
	reply ask.Changes
	ask   ask.Search
	bytes int // of memory that the reply holds
}

func newFollower(now time.Duration, j *job, q *queue) *follower {
	f := &follower{fanout: newFanout(now, j), queue: q, checker: newChecker(j)}
	for _, p := range q.take(noFloor, q.left(), anyProspect) {
		f.feeds = append(f.feeds, feed{target: p.target})
		f.reach(p.target)
	}
	first := j.Since.Cursor.First
	slices.SortFunc(f.feeds, func(a, b feed) int { return cmp.Or(one(a.id < first)-one(b.id < first), cmp.Compare(a.id, b.id)) })
	wave := len(f.feeds)
	if j.Since.Cursor.Backlog && now+4*f.times.Round() < f.times.Ends {
		wave = min(wave, backlogWave)
	}
	f.begin(wave, j.Page.Limit*one(!j.Since.Now))
	return f
}

// begin posts the first asks of the feeds before end.
func (f *follower) begin(end, room int) {
	share := min(max(firstShares*room/max(end-f.begun, 1), 1), room)
	for ; f.begun < end; f.begun++ {
		place, bodies := f.Since.Cursor.Of(f.feeds[f.begun].id).Onward(), share
		if f.begun == 0 {
			bodies = room
		}
		f.post(f.begun, place, room, bodies)
	}
}

func (f *follower) post(i int, from changes.Place, limit, bodies int) {
	e := &f.feeds[i]
	e.ask = ask.Search{Since: &from, Page: query.Page{Limit: limit}, Bodies: bodies}
	f.fanout.post(e.target, &e.asking, i)
}

func (f *follower) compose(i int) (int, ask.Request) {
	return i, ask.Request{Op: ask.OpSearch, Linger: f.Linger, Payload: f.feeds[i].ask.Append(nil)}
}

func (f *follower) step(now time.Duration) (next time.Duration, done bool) {
	if !f.beginStep(now, f.ends(now)) {
		return now, true
	}
	// Until next, the page waits for each first reply before it gives that target's room to later ones.
	if next = f.times.FetchAt(); f.begun < len(f.feeds) {
		next = min(next, f.times.Began+(f.times.Ends-f.times.Began)/3)
	}
	if f.allot(now < next); !f.flush(now, f) {
		return now, false
	}
	if now >= next {
		next = f.times.Ends
	}
	return next, f.open == 0
}

// fits reports whether a feed's reply can go on a page with some room.
func (e *feed) fits(room int) bool { return e.reply.Outcome == ask.Whole && e.reply.Size <= room }

// allot shares out the page's room in order, and posts the asks that this calls for.
func (f *follower) allot(patient bool) {
	room := f.Page.Limit
	for i := range f.feeds[:f.begun] {
		switch e := &f.feeds[i]; {
		case !e.answered && e.pending && patient:
			return
		case e.answered && e.reply.Outcome != ask.Forgotten:
			if !e.fits(room) && !e.pending && e.asks < maxRounds {
				from, limit := *e.ask.Since, max(min(e.reply.Size, room), 1)
				if e.reply.Outcome == ask.Sized {
					from = e.reply.Next
				}
				f.post(i, from, limit, limit)
			}
			if room -= e.reply.Size; room <= 0 || e.reply.More {
				return
			}
		}
	}
	f.begin(len(f.feeds), room)
}

func (f *follower) wants(int) bool { return true }

// settle ends the wait for a feed's ask, and forgets its last reply.
func (f *follower) settle(subject int) *feed {
	e := &f.feeds[subject]
	f.Memory.Give(e.bytes)
	f.fanout.settle(&e.asking)
	e.answered, e.reply, e.bytes = false, ask.Changes{}, 0
	return e
}

func (f *follower) onReply(subject int, reply *ask.Reply) (err error) {
	e := f.settle(subject)
	e.bytes = len(reply.Payload)
	if e.reply, err = ask.ParseChanges(reply.Payload, e.archive, e.ask.Page.Limit); err != nil {
		return err
	}
	if len(e.reply.Matches) > e.ask.Bodies {
		return errors.New("there are more records than were asked for")
	}
	// No one member's records may take more than half of the time that is left.
	now := f.clock().Mono
	until := now + (f.deadline+ask.Grace-now)/2
	for _, hit := range e.reply.Matches {
		now = f.clock().Mono
		if err := f.checker.check(hit, e.archive, now, until-now).err; errors.Is(err, errUnchecked) {
			f.onFailure(subject, coverage.TimedOut)
			return nil
		} else if err != nil {
			return err
		}
	}
	e.answered, e.sameRoster = true, e.sameRoster || f.roster.Includes(reply.Roster)
	return nil
}

func (f *follower) onFailure(subject int, why coverage.Reason) {
	f.settle(subject).reason, f.oversize = why, f.oversize || why == coverage.OverBudget
}

func (f *follower) conclude(_ time.Duration, o *outcome, tooLate bool) {
	c := o.changes
	for i := range f.feeds {
		if e := &f.feeds[i]; e.pending || tooLate && e.answered {
			f.onFailure(i, coverage.TimedOut)
		} else if e.answered && e.reply.Outcome == ask.Forgotten {
			c.Forgotten, c.Cursor.Places[e.id] = append(c.Forgotten, e.archive), e.reply.Next
		}
	}
	f.queue.assignFates(noFloor)
	if o.oversize, o.overloaded, o.fanoutLimited = f.oversize, f.queue.overloaded, f.queue.fanoutLimited; c.Forgotten == nil {
		f.fill(o)
	}
}

// fill puts on the page the replies that fit, and moves the places of those alone.
func (f *follower) fill(o *outcome) {
	cursor, room := &o.changes.Cursor, f.Page.Limit
	cursor.Backlog = false
	for i := range f.feeds {
		e := &f.feeds[i]
		if e.outranked = i >= f.begun && room == 0; !e.answered && !e.outranked {
			continue
		}
		used := e.answered && e.fits(room) && (room > 0 || e.reply.Next.Open == nil)
		crowded := false
		if used {
			for _, hit := range e.reply.Matches {
				o.hits = append(o.hits, Hit{Position: hit.Position(e.archive), Body: hit.Body})
			}
			for _, id := range e.reply.Deleted {
				o.changes.Deleted = append(o.changes.Deleted, Deleted{e.archive, id})
			}
			cursor.Places[e.id], room, o.more = e.reply.Next, room-e.reply.Size, o.more || e.reply.Behind
			if e.reply.Behind && e.reply.Next.Open == nil {
				cursor.Places[e.id] = changes.Overtaken(e.reply.Next.Point)
				crowded = cursor.OvertakenPlaces() > mostOvertaken
			}
		}
		if !cursor.Backlog && (!used || e.reply.Next.Open != nil || crowded) {
			cursor.First, cursor.Backlog, room, o.more = e.id, true, 0, true
			if used && !crowded && cursor.OpenWindows()-cursor.OvertakenPlaces() <= mostOpen {
				cursor.First++
			}
		}
	}
}
