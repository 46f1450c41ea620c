package planner

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// maxRounds bounds the asks to one member. Each new reply can change which of its hits are on the page, and so call
	// for another.
	maxRounds = 4
	// spareBodies is how many records a repeated ask requests beyond the member's hits that are on the page.
	spareBodies = 2
	// lastBytes is how many bytes of records may still be checked once the time is up.
	lastBytes = 4 * stepBytes
	// looked is how many of the best targets are sampled for the first estimate of the slowest round trip.
	looked = 16
)

// asker is the stage that gets the page. It takes targets from the queue in waves, the best bounds first, and merges
// their replies. Once the page is full, its floor decides which targets the next wave can skip. The stage is done when
// its time is up, or as soon as the page is proved, which is when
//
//   - every target has answered, has failed, may not be asked, or has a bound below the page's floor;
//   - no reply left out hits that could be on it, because its ask named a higher floor or a lower limit; and
//   - every record on the page has arrived, and has passed its check.
//
// No target's fate is final before then. If an archive drops out and the floor falls, the targets that the old floor
// outranked are asked after all.
type asker struct {
	fanout
	queue   *queue
	checker *checker
	pieces

	exchanges []*exchange // in the order of their first asks
	posted    *exchange   // the last that was
	waves
	hintTests
	silence silence
	dueAt   time.Duration // no target's latest time comes before this
	barren  int           // see testBounds
	proofs  int           // prober.resolved, when the bounds were last set

	page page // over the exchanges that have answered, unless it is stale
	// stale says that a reply has been dropped or replaced since the page was merged.
	stale bool
	// firstAwaited is where awaitsAny resumes: awaits is false for every exchange before this index. That holds while
	// the floor only rises, so it is reset when the page is merged anew.
	firstAwaited int

	askedForWorst bool // askForWorst has sent its asks
	oversize      bool // a reply was discarded for lack of memory
}

func newAsker(now time.Duration, j *job, q *queue) *asker {
	a := &asker{fanout: newFanout(now, j), queue: q, page: page{limit: j.Page.Limit}}
	a.turn.wake, a.turnAt = j.wake, never
	for _, p := range q.allowed()[:min(q.left(), looked)] {
		a.reach(p.target)
	}
	if a.proofs, a.silence.checkAt = j.prober.resolved, never; a.times.Slowest <= tuned.CheapTrip {
		a.dueAt = j.start.Mono + min(surveyAfter, j.Deadline/8)
	}
	return a
}

func (a *asker) step(now time.Duration) (next time.Duration, done bool) {
	if !a.beginStep(now, a.ends(now)) {
		return now, true
	}
	a.takeInProofs()
	for a.flush(now, a) && a.work < stepBytes {
		if next, done = a.advance(now); next > now || done {
			return next, done
		}
	}
	return now, false
}

// advance does the next thing that is due, and returns now. If nothing is, it returns when something will be.
func (a *asker) advance(now time.Duration) (next time.Duration, done bool) {
	floor := a.floor()
	a.silence.prove(now, a.prober, a.spareable)
	a.testDueHints(now, floor)
	next = min(a.times.Ends, a.silence.checkAt, a.testAt)
	unasked := a.queue.offers(floor)
	if unasked {
		if next = min(next, a.dispatch(now, floor)); next <= now {
			return now, false
		}
	}
	waits := unasked || a.awaitsAny() || a.prober.proves(a.unheard)
	if fetchAt := a.fetchAt(); waits && now < fetchAt {
		a.leaveLine(now)
		return min(next, fetchAt), false
	}
	if !a.checkPage(&a.page, stepBytes, a.times.Ends) {
		return now, false
	}
	flaws := a.page.flaws(a.exchanges, answered)
	if len(flaws) == 0 && !waits {
		return now, true
	}
	if a.fetchPieces(now, a.repair(flaws)); a.stale || len(a.outbox) > 0 || a.askForWorst(now) {
		return now, false
	}
	return max(min(next, a.nextAlarm(now), a.turnAt), now+1), false
}

// takeInProofs sets the bounds anew if an inquiry has been resolved.
func (a *asker) takeInProofs() {
	if a.proofs == a.prober.resolved {
		return
	}
	a.proofs, a.lateReady = a.prober.resolved, true
	a.rebound()
}

func (a *asker) rebound() {
	a.queue.update()
	for _, e := range a.exchanges {
		a.queue.rebound(&e.prospect)
	}
	a.resurvey()
}

// resurvey has the latest times worked out anew, if they have been at all.
func (a *asker) resurvey() {
	a.dueAt = min(a.dueAt, a.start.Mono+surveyAfter*time.Duration(one(a.times.Slowest <= tuned.CheapTrip)))
}

// unheard yields the targets that were asked and have not answered, and that the floor does not outrank.
func (a *asker) unheard(yield func(*target) bool) {
	for _, e := range a.exchanges {
		if e.unheard(a.page.floor()) && !yield(e.target) {
			return
		}
	}
}

func (e *exchange) unheard(floor int64) bool { return !e.answered && !e.rejected && e.contends(floor) }

// nextAlarm returns when to step again if no reply arrives.
func (a *asker) nextAlarm(now time.Duration) time.Duration {
	if a.askedForWorst {
		return a.times.Ends
	}
	return a.worstCaseAt(now)
}

// floor returns the floor of the page over all replies, after merging them anew if the page is stale.
func (a *asker) floor() int64 {
	if a.stale {
		a.page, a.stale, a.firstAwaited = mergeReplies(a.Page.Limit, a.exchanges, answered), false, 0
		a.resurvey()
		a.silence.checkAt, a.testAt = 0, 0
	}
	return a.page.floor()
}

// awaits reports whether the page depends on a first reply that has yet to come.
func (a *asker) awaits(e *exchange) bool {
	return e.pending && !e.answered && e.contends(a.page.floor())
}

func (a *asker) wants(subject int) bool {
	e := a.exchanges[subject]
	return e.answered || e.contends(a.floor())
}

func (a *asker) awaitsAny() bool {
	for a.firstAwaited < len(a.exchanges) && !a.awaits(a.exchanges[a.firstAwaited]) {
		a.firstAwaited++
	}
	return a.firstAwaited < len(a.exchanges)
}

// askFirst prepares the first asks of some targets, under a page's floor. If they are in a wave, the next waits for
// those that are expected to reply.
func (a *asker) askFirst(now time.Duration, p *page, taken []prospect, inWave bool) {
	floor, before, posted := p.floor(), len(a.exchanges), len(a.outbox)
	if !p.more { // only replies without a floor can show that this page is the last
		floor = noFloor
	}
	exchanges := make([]exchange, len(taken))
	for i, t := range taken {
		e, r := &exchanges[i], a.reach(t.target)
		e.prospect, e.subject, a.exchanges = t, len(a.exchanges), append(a.exchanges, e)
		e.trip = max(r.RTT, 1)
		a.silence.asked(now, &a.times, e.target, r)
		if inWave && !r.doubtful(now) && now+r.RTT < a.times.Ends {
			a.wave, a.waveEnds = append(a.wave, e), max(a.waveEnds, now+a.patience(r.RTT))
		}
		bodies := a.bodies(now, e.prospect, before == 0, len(taken))
		a.post(e, terms{hits: a.fewerHits(t, bodies), bodies: bodies, floor: floor})
	}
	if a.times.Slowest > tuned.CheapTrip { // the farthest have the least time to wait for the uplink
		slices.SortStableFunc(a.outbox[posted:], func(x, y letter) int { return cmp.Compare(y.to.trip, x.to.trip) })
	}
}

// post puts an ask in the outbox. Consecutive asks with the same terms share one encoded payload.
func (a *asker) post(e *exchange, t terms) {
	if a.posted != nil && a.posted.sent == t && t.kept == 0 {
		e.payload = a.posted.payload
	} else {
		search := ask.Search{Undeleted: a.Undeleted, ETags: a.ETags, Bodies: t.bodies, Bytes: t.bytes, Page: e.pageOf(a.Page, t)}
		if t.kept > 0 {
			search.Resumes = e.first
		}
		e.payload = search.Append(nil)
	}
	e.sent, a.posted = t, e
	a.fanout.post(e.target, &e.asking, e.subject)
}

func (a *asker) compose(subject int) (int, ask.Request) {
	return subject, ask.Request{Op: ask.OpSearch, Linger: a.Linger, Payload: a.exchanges[subject].payload}
}

func (a *asker) onReply(subject int, reply *ask.Reply) error {
	e := a.exchanges[subject]
	if e.dropped {
		a.Memory.Give(len(reply.Payload))
		return nil
	}
	again := e.answered
	a.settle(&e.asking)
	freed, err := e.take(reply, &a.Page, a.ETags)
	if a.Memory.Give(freed); err != nil {
		if !errors.Is(err, wire.ErrUnsupported) {
			a.reject(e)
		}
		return err
	}
	if !again {
		a.testBounds(e)
	}
	a.anyFull = a.anyFull || e.full
	e.sameRoster = e.sameRoster || a.roster.Includes(reply.Roster)
	if a.stale = a.stale || again; !a.stale {
		before := a.page.floor()
		if a.page.add(e); before == noFloor && a.page.floor() != noFloor && a.mayBeWide() {
			a.resurvey()
		}
	}
	return nil
}

// onFailure keeps any earlier reply, which may yet turn out to suffice.
func (a *asker) onFailure(subject int, why coverage.Reason) {
	e := a.exchanges[subject]
	a.settle(&e.asking)
	e.reason = cmp.Or(e.reason, why)
	a.oversize = a.oversize || why == coverage.OverBudget
	a.silence.failed(e.target)
}

// drop discards a target's replies, and ignores any that come later. The page is then merged from the other targets
// alone.
func (a *asker) drop(e *exchange, why coverage.Reason) {
	a.stale = a.stale || e.answered
	a.settle(&e.asking)
	e.dropped, e.answered, e.reason = true, false, cmp.Or(e.reason, why)
	a.Memory.Give(e.bytes) // frees the memory for the other members' replies
	e.hits, e.bytes = ask.Hits{}, 0
}

// reject drops the sender of a bad reply. Its manifest is no longer believed either, so it is missing and never outranked.
func (a *asker) reject(e *exchange) {
	e.reason, e.bound, e.rejected = coverage.Failed, unbounded, true
	a.drop(e, coverage.Failed)
}

// checkPage checks the records on a page that have arrived and are not yet checked, and stops once the step's work
// reaches bytes, or the clock until. It reports whether all were checked and passed. The sender of one that fails is
// rejected, and a sender whose records would take too long is dropped.
func (a *asker) checkPage(p *page, bytes int, until time.Duration) bool {
	for _, w := range p.winners {
		e, hit := w.from, w.hit()
		if w.index != e.sound || len(hit.Body) == 0 {
			continue
		}
		if a.ETags {
			e.sound++
			continue
		}
		now := a.clock().Mono
		if a.work >= bytes || now >= until {
			a.work = max(a.work, bytes)
			return false
		}
		if a.checker == nil {
			a.checker = newChecker(a.job)
		}
		v := a.checker.check(*hit, e.archive, now, a.timeToCheck(now, e))
		e.checking += a.clock().Mono - now
		switch a.work += len(hit.Body) + v.units/unitsPerByte; {
		case errors.Is(v.err, errUnchecked):
			a.drop(e, coverage.TimedOut)
			return false
		case v.err != nil:
			a.net.blame(e.id, v.err)
			a.reject(e)
			return false
		}
		e.sound++
	}
	return true
}

// timeToCheck returns how long the check of a member's next record may take. If an answer without that member is of any
// use, all of its records together get no more time than is then left for the others'.
func (a *asker) timeToCheck(now time.Duration, e *exchange) time.Duration {
	left := a.deadline + ask.Grace - now
	if a.MinCoverage < 1 && len(a.exchanges)+a.queue.left() > 1 {
		return (left - e.checking) / 2
	}
	return left
}

// repair takes the exchanges that flaws returned, and asks each member again, or drops it if it has failed or used up
// its rounds. It returns the exchanges whose records are too large for one reply, and must come in pieces.
func (a *asker) repair(flaws []*exchange) (large []*exchange) {
	for _, e := range flaws {
		lacks := e.wins > 0 && len(e.hits.List[e.wins-1].Body) == 0
		switch {
		case e.pending:
		case e.reason != "" || e.asks >= maxRounds && !e.full:
			a.drop(e, coverage.Failed)
		case lacks && inPieces(e):
			large = append(large, e)
		case e.asks == 1 && lacks:
			a.stats.Refetches.Add(1)
			a.post(e, terms{bodies: min(e.mayWin(a.Page.Limit)+spareBodies, a.Page.Limit), floor: noFloor})
		default:
			a.stats.Refetches.Add(1)
			a.post(e, terms{bodies: a.Page.Limit, floor: noFloor})
		}
	}
	return large
}

// askForWorst prepares for the case that every open ask fails. At worstCaseAt it merges a page from the final replies
// alone, and asks for the records and the targets that this page needs, while there is still time for them to come. That
// is done once, or for as long as records come in pieces. It reports whether it has done anything.
func (a *asker) askForWorst(now time.Duration) bool {
	if !a.askedForWorst && now < a.worstCaseAt(now) || a.askedForWorst && !slices.ContainsFunc(a.exchanges, inPieces) {
		return false
	}
	worst := mergeReplies(a.Page.Limit, a.exchanges, isFinal)
	if !a.checkPage(&worst, stepBytes, a.times.Ends) {
		return true
	}
	first := !a.askedForWorst
	a.askedForWorst = true
	if large := a.repair(slices.DeleteFunc(worst.flaws(a.exchanges, isFinal), func(e *exchange) bool { return e.reason != "" })); len(large) > 0 {
		a.fetchPieces(now, large)
	}
	if first && worst.floor() < a.page.floor() && a.queue.offers(worst.floor()) {
		a.askFirst(now, &worst, a.queue.take(worst.floor(), a.queue.left(), anyProspect), false)
	}
	return a.stale || len(a.outbox) > 0
}

func (a *asker) conclude(now time.Duration, o *outcome, tooLate bool) {
	a.leaveLine(now)
	a.prober.stop()
	a.takeInProofs()
	for _, e := range a.exchanges {
		if tooLate {
			a.drop(e, coverage.TimedOut)
		}
	}
	for a.work = 0; a.stale || !a.dropFlaws(); {
		a.floor()
	}
	floor := a.page.floor()
	a.queue.assignFates(floor)
	o.more = a.page.more || slices.ContainsFunc(a.queue.waiting, func(p prospect) bool { return p.outranked })
	for _, e := range a.exchanges {
		if e.outranked = !e.answered && e.bound < floor && !e.ruledOut(); e.answered {
			o.count += e.hits.Count
		}
		o.more = o.more || e.outranked || e.answered && e.cut(a.Page.Limit, noFloor)
	}
	o.hits, o.oversize, o.overloaded, o.fanoutLimited = a.page.hits(), a.oversize, a.queue.overloaded, a.queue.fanoutLimited
}

// dropFlaws drops the members whose replies do not suffice for the page, and reports whether there were none.
func (a *asker) dropFlaws() bool {
	if a.checkPage(&a.page, lastBytes, a.deadline+ask.Grace); !a.stale {
		for _, e := range a.page.flaws(a.exchanges, answered) {
			a.drop(e, coverage.TimedOut)
		}
	}
	return !a.stale
}
