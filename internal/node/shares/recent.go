package shares

import "time"

// recentSpan is how long a search counts as recent, at least. It does for twice that at most.
const recentSpan = time.Second

// recent counts the searches that have lately come. Those that an overload refuses leave at once, so the ones that are
// at the node do not show who sends much.
type recent struct {
	// older has counted since a span before newer began, and goes on.
	older, newer tally
	began        time.Time
}

type tally struct {
	of  map[Client]int
	all int
}

func (t *tally) add(c Client) {
	if t.of == nil {
		t.of = map[Client]int{}
	}
	t.of[c]++
	t.all++
}

func (r *recent) add(now time.Time, c Client) {
	switch age := now.Sub(r.began); {
	case age >= 2*recentSpan:
		*r = recent{began: now}
	case age >= recentSpan:
		*r = recent{older: r.newer, began: r.began.Add(recentSpan)}
	}
	r.older.add(c)
	r.newer.add(c)
}

// sendsLittle reports whether the mean client has sent at least twice as many searches as this one.
func (r *recent) sendsLittle(c Client) bool {
	return r.older.all >= 2*len(r.older.of)*max(r.older.of[c], 1)
}
