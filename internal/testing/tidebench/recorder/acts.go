package recorder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/tidebench/history"
)

// recall picks an earlier write: a very recent one, one of about a lease ago, or any.
func (r *recorder) recall(dice *rand.Rand) *history.Write {
	r.mu.Lock()
	defer r.mu.Unlock()
	reach := pick(dice, int(3*r.Writes), int(45*r.Writes), len(r.written))
	return r.written[len(r.written)-1-dice.IntN(min(reach+1, len(r.written)))]
}

// writeAndRead makes a write, and often looks for it at once from another node.
func (r *recorder) writeAndRead(ctx context.Context, dice *rand.Rand, w *history.Write) {
	w.MayQueue = r.mayQueue(dice)
	r.write(ctx, w)
	if dice.IntN(3) == 0 {
		r.get(ctx, dice.IntN(len(r.nodes)), r.anonymous(dice), w.Node, w.Records[0].ID)
	} else if w.Kind != history.Delete && dice.IntN(2) == 0 {
		r.lookFor(ctx, dice, w, true)
	}
}

func (r *recorder) read(ctx context.Context, dice *rand.Rand) {
	w := r.recall(dice)
	if dice.IntN(8) == 0 {
		r.get(ctx, dice.IntN(len(r.nodes)), r.anonymous(dice), w.Node, pick(dice, w.Records...).ID)
	}
	if s := r.lookFor(ctx, dice, w, dice.IntN(6) == 0); s.Previous == nil && s.Items != nil && dice.IntN(12) == 0 {
		r.raceDelete(ctx, dice, s)
	}
}

// census deletes a record of a large write, and repeats one of a few costly counts, which a node may remember.
func (r *recorder) census(ctx context.Context, dice *rand.Rand, large *history.Write) {
	r.delete(ctx, large.Node, pick(dice, large.Records...).ID)
	q := pick(dice, history.Query{Not: "c0"}, history.Query{Prefix: "c", Not: "c1"}, history.Query{Phrases: []string{"c0 c0", "c1", "c2", "c3"}})
	s := history.Search{Call: history.Call{Node: dice.IntN(len(r.nodes))}, Query: q, Options: newOptions(dice, q)}
	s.Options.Count, s.Anonymous = true, r.anonymous(dice)
	r.search(ctx, &s, nil)
}

// lookFor searches for a record of a write. If the search drags on, as when it waits for a paused node, the
// record is often deleted under it.
func (r *recorder) lookFor(ctx context.Context, dice *rand.Rand, w *history.Write, after bool) *history.Search {
	record := pick(dice, w.Records...)
	if dice.IntN(2) == 0 {
		open, ended := context.WithCancel(ctx)
		defer ended()
		remove := r.remover(dice, w.Node, record.ID)
		r.clients.Go(func() {
			if clock.Sleep(open, 50*time.Millisecond) {
				remove(ctx)
			}
		})
	}
	s := history.Search{Query: newQuery(dice, w.Node, record)}
	if s.Options = newOptions(dice, s.Query); after && w.Token != "" {
		s.Options.After = []string{w.Token}
	}
	s.Anonymous = r.anonymous(dice)
	return r.pages(ctx, s, pick(dice, 1, 1, 1, 4), func() int { return dice.IntN(len(r.nodes)) })
}

// raceDelete repeats a search, deletes one of its records while it is under way, and then repeats it again.
func (r *recorder) raceDelete(ctx context.Context, dice *rand.Rand, s *history.Search) {
	victim := pick(dice, s.Items...)
	if victim.Archive < 0 {
		return
	}
	again := func() {
		r.search(ctx, &history.Search{Call: history.Call{Node: s.Node, Anonymous: s.Anonymous}, Query: s.Query, Options: s.Options}, nil)
	}
	var racing sync.WaitGroup
	racing.Go(again)
	clock.Sleep(ctx, time.Duration(dice.Int64N(int64(s.Done-s.Sent)+1))*time.Microsecond)
	r.remover(dice, victim.Archive, victim.ID)(ctx)
	again()
	racing.Wait()
}

// remover returns what deletes a record or, if there are hidden ones, as often hides it.
func (r *recorder) remover(dice *rand.Rand, archive int, id string) func(context.Context) {
	if r.Hidden == 0 || dice.IntN(2) == 0 {
		w := &history.Write{Call: history.Call{Node: archive, MayQueue: r.mayQueue(dice)}, Kind: history.Delete, Records: []history.Record{{ID: id}}}
		return func(ctx context.Context) { r.write(ctx, w) }
	}
	w := &history.Write{Call: history.Call{Node: archive}, Kind: history.Replace, Records: r.newRecords(dice, archive, 1)}
	w.Records[0].ID, w.Records[0].Visibility = id, history.Own
	return func(ctx context.Context) { r.write(ctx, w) }
}
