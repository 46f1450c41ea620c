package planner

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// tallier is the part of the weigher that has keepers count words. All that is kept about one word is in a few groups, so a
// request to each covers the alliance. A keeper that lies can sway an order, and nothing else.
type tallier struct {
	*job
	keys    []entry.Key // by word
	members []*target
	unable  []bool // by group: all its keepers run 0.5.0. It is nil if no member does
	tallies []tally
	slowest time.Duration // of the round trips to the first keepers
	sent    int
}

// tally is what one group is to count. It goes to another of its keepers if the first is late, fails, or lacks some layers.
type tally struct {
	group   int
	items   []tallied // in order of word, and then of id
	keepers []wire.NodeID
	waiting int           // of those, how many may still reply
	hedgeAt time.Duration // when to ask one more, or never
	settled bool
}

// tallied is one word of one archive.
type tallied struct {
	of      *target
	word    int
	holders int64 // or manifest.NotTallied
}

func newTallier(j *job, words []string) tallier {
	t := tallier{job: j}
	for _, word := range words {
		t.keys = append(t.keys, entry.WordKey(word))
	}
	if g := j.prober.groups; len(g.Unaware) > 0 {
		for _, keepers := range g.ByGroup {
			t.unable = append(t.unable, !slices.ContainsFunc(keepers, func(k view.Keeper) bool { return !slices.Contains(g.Unaware, k.ID) }))
		}
	}
	return t
}

// canCount reports whether the tiers of a manifest, which may be nil, have counts, and each word a keeper that can read them.
func (t *tallier) canCount(m *manifest.Manifest) bool {
	return m != nil && m.Tallies() && (t.unable == nil || !slices.ContainsFunc(t.keys, func(key entry.Key) bool {
		return t.unable[manifest.TallyGroup(m, key, len(t.unable))]
	}))
}

// count prepares the requests about some more members.
func (t *tallier) count(members []*target) {
	t.members = append(t.members, members...)
	groups := len(t.prober.groups.ByGroup)
	filling := make([]int, groups) // one more than the index of each group's last tally
	for word, key := range t.keys {
		for _, m := range members {
			group := manifest.TallyGroup(m.manifest, key, groups)
			if at := filling[group]; at == 0 || len(t.tallies[at-1].items) == manifest.MaxTallied {
				t.tallies = append(t.tallies, tally{group: group})
				filling[group] = len(t.tallies)
			}
			next := &t.tallies[filling[group]-1]
			next.items = append(next.items, tallied{m, word, manifest.NotTallied})
		}
	}
}

// step sends the requests that are due. It returns when the next will be, or that no more replies are to come.
func (t *tallier) step(now time.Duration) (next time.Duration, done bool) {
	next, done = never, true
	for i := range t.tallies {
		c := &t.tallies[i]
		if !c.settled && now >= c.hedgeAt {
			t.send(now, i)
		}
		if c.settled = c.settled || c.waiting == 0; !c.settled {
			next, done = min(next, c.hedgeAt), false
		}
	}
	return next, done
}

func (t *tallier) send(now time.Duration, index int) {
	c := &t.tallies[index]
	k, found := t.chooseKeeper(now, c)
	if c.hedgeAt = never; !found {
		return
	}
	if len(c.keepers) == 0 {
		t.slowest = max(t.slowest, k.path.RTT)
	}
	c.keepers, c.waiting, c.hedgeAt = append(c.keepers, k.id), c.waiting+1, now+k.path.RTT+k.path.RTT/4+hedgeAfter+6*t.lag
	t.sent++
	t.net.send(now, k.id, index, false, ask.Request{Op: ask.OpTally, Payload: t.request(c)})
}

func (t *tallier) chooseKeeper(now time.Duration, c *tally) (_ keeperChoice, found bool) {
	isSelf := func(k view.Keeper) bool { return k.ID == t.self && !k.Learns }
	switch {
	case len(c.keepers) == maxKeepers:
		return keeperChoice{}, false
	case len(c.keepers) == 0 && slices.ContainsFunc(t.prober.groups.ByGroup[c.group], isSelf):
		return keeperChoice{id: t.self, path: t.net.routeTo(leaderOf(t.self)).Path}, true
	}
	return t.prober.chooseKeeper(now, &inquiry{group: c.group, keepers: slices.Concat(c.keepers, t.prober.groups.Unaware)}, 0) // 0.5.0 counts nothing
}

// request asks for all of a tally's items, so that the replies of its keepers are alike.
func (t *tallier) request(c *tally) (payload []byte) {
	var of []*manifest.Manifest
	for i, item := range c.items {
		if of = append(of, item.of.manifest); i+1 == len(c.items) || c.items[i+1].word != item.word {
			payload, of = manifest.AppendTally(payload, t.keys[item.word], of), of[:0]
		}
	}
	return payload
}

func (t *tallier) wants(index int) bool { return !t.tallies[index].settled }

func (t *tallier) onReply(index int, reply *ask.Reply) error {
	const negligible = 0.05 // of the records, for which no other keeper is asked
	defer t.Memory.Give(len(reply.Payload))
	c := &t.tallies[index]
	counts, err := manifest.ReadTallies(reply.Payload, len(c.items))
	if err != nil {
		return err
	}
	var all, lacking float64
	for i := range c.items {
		item := &c.items[i]
		if item.holders == manifest.NotTallied {
			item.holders = counts[i]
		}
		records := float64(item.of.records)
		all, lacking = all+records, lacking+records*float64(one(item.holders == manifest.NotTallied))
	}
	c.waiting, c.hedgeAt, c.settled = c.waiting-1, 0, c.settled || lacking <= negligible*all
	return nil
}

func (t *tallier) onFailure(index int, _ coverage.Reason) {
	c := &t.tallies[index]
	c.waiting, c.hedgeAt = c.waiting-1, 0
}

// addTo adds what is known of the members that have not answered for themselves.
func (t *tallier) addTo(sum *wordCounts) {
	for _, m := range t.members {
		if mean := m.manifest.MeanWords(); mean > 0 && !m.answered {
			sum.addLength(mean*float64(m.records), m.records)
		}
	}
	for i := range t.tallies {
		for _, item := range t.tallies[i].items {
			if item.holders != manifest.NotTallied && !item.of.answered {
				sum.add(item.word, item.holders, item.of.records)
			}
		}
	}
}
