package judge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tidewater/internal/testing/tidebench/history"
)

const ms = history.Millisecond

func at(seconds float64) history.Time { return 1.8e15 + history.Time(seconds*1e6) }

func call(node int, sent float64, status int) history.Call {
	return history.Call{Node: node, Sent: at(sent), Done: at(sent) + 10*ms, Status: status, Date: at(float64(int(sent)))}
}

// stall makes a search end at some moment, and stand still between two others.
func stall(s *history.Search, done, from, to float64) {
	s.Done, s.Stalls = at(done), []history.Span{{From: at(from), To: at(to)}}
}

// pause notes that the planner of the later search was stopped between two moments.
func (s *story) pause(from, to float64) {
	planner := s.Archives[s.later.Node : s.later.Node+1]
	s.Faults = append(s.Faults, &history.Fault{At: at(from), Kind: history.Down, Archives: planner}, &history.Fault{At: at(to), Kind: history.Up, Archives: planner})
}

// kill notes that the planner of the later search was killed at some moment. It hangs up at 65.9, and is gone at 66.
func (s *story) kill(signal float64) {
	s.later.Failure, s.later.Status, s.later.Done = history.Broken, 0, at(65.9)
	s.pause(66, 67)
	s.Faults[len(s.Faults)-2].Killed = at(signal)
}

// judged fills in the times on the wire that a doctor left alone.
func (s *story) judged(ownClocks bool) (*Report, error) {
	for _, c := range calls(&s.History) {
		c.Left, c.Arrived = cmp.Or(c.Left, c.Sent), cmp.Or(c.Arrived, c.Done)
	}
	return Judge(&s.History, ownClocks)
}

// rekey removes b at 120, admits it at 160 and has it write at 161. It returns a search that does not count b.
func (s *story) rekey(sent float64) *history.Search {
	s.note(120, history.Remove)
	s.note(121, history.Removed)
	s.note(160, history.Admit)
	s.write(1, 161, "t8")
	search := s.search(sent, "a1")
	search.Coverage.Members, search.Coverage.Eligible, search.Coverage.Asked, search.Coverage.Answered = 1, 1, 1, 1
	return search
}

// ofA returns a complete search of the first archive alone, which counts both.
func (s *story) ofA(sent float64) *history.Search {
	search := s.search(sent, "a1")
	search.Query.Archives, search.Coverage.Eligible, search.Coverage.Asked, search.Coverage.Answered = []int{0}, 1, 1, 1
	return search
}

// poll returns a reading of /network after the audit's, with a version of b.
func (s *story) poll(node int, sent float64, version int64) *history.Poll {
	s.Polls = append(s.Polls, &history.Poll{Call: call(node, sent, 200), Network: true, Connection: 1, Versions: []int64{7, version}})
	return s.Polls[len(s.Polls)-1]
}

// racingGet returns a get that begins before the deletion, and has its record.
func (s *story) racingGet(done float64) *history.Get {
	g := &history.Get{Call: call(1, 60, 200), ID: "a2", Item: &s.items("a2")[0]}
	g.Done, s.Gets = at(done), append(s.Gets, g)
	return g
}

// get reads the record that is deleted between 60.1 and 60.8.
func (s *story) get(sent float64, status int) {
	g := s.racingGet(sent + 0.01)
	if g.Sent, g.Status = at(sent), status; status == 404 {
		g.Item = nil
	}
}

// slowWrite returns a write that a get shows before the later search, and that ends after it.
func (s *story) slowWrite() *history.Write {
	w := s.write(0, 64, "t7", "a3")
	w.Done, s.Searches, s.Polls = at(66), s.Searches[:4], s.Polls[:3]
	s.Gets = append(s.Gets, &history.Get{Call: call(1, 64.5, 200), ID: "a3", Item: &s.items("a3")[0]})
	return w
}

// withhold leaves an archive's version out of all that the first node shows.
func (s *story) withhold(archive int, mayLag bool) {
	for _, p := range s.Polls {
		if p.Node == 0 && p.Network {
			p.Versions[archive], p.MayLag = history.Withheld, mayLag
		}
	}
}

// restartOnOldDisk returns the second poll of the first node, which has got a copy of its folder since the first.
func (s *story) restartOnOldDisk() *history.Poll {
	s.Faults = append(s.Faults, &history.Fault{At: at(20.5), Kind: history.OldDisk, Archives: []string{"a"}, Copied: at(15)})
	s.Polls[1].Connection = 9
	return s.Polls[1]
}

// inDoubt adds a write that gets a 503, and gets of its record with some statuses.
func (s *story) inDoubt(statuses ...int) {
	s.write(0, 200, "", "a9").Status = 503
	for i, status := range statuses {
		g := &history.Get{Call: call(1, float64(201+i), status), ID: "a9"}
		if s.Gets = append(s.Gets, g); status == 200 {
			g.Item = &s.items("a9")[0]
		}
	}
}

// queue adds a write that gets a 202, a request for its fate, and then a get of its record, each with a status.
func (s *story) queue(fate, get int) *history.Write {
	s.inDoubt(get)
	w, g := s.Writes[len(s.Writes)-1], s.Gets[len(s.Gets)-1]
	w.Status, w.MayQueue, w.Token, w.Fate, g.Call = 202, true, "t9", new(call(0, 203, fate)), call(1, 204, get)
	return w
}

// putBack notes that the first archive got a copy of its disk.
func (s *story) putBack(copied, when float64) {
	s.Faults = append(s.Faults, &history.Fault{At: at(when), Kind: history.OldDisk, Archives: []string{"a"}, Copied: at(copied)})
}

func (s *story) refuseAfterUnseal(atMirror bool) {
	s.Mirrors, s.Paired = true, []int{1}
	s.note(190, history.Seal)
	s.note(195, history.Unseal)
	w := s.write(1, 200, "", "b9")
	w.Status, w.Mirror = 403, atMirror
}

// takeOver kills b, whose mirror acknowledges a write and a delete so many seconds later.
func (s *story) takeOver(write, deletion float64) {
	s.Mirrors, s.Paired = true, []int{1}
	s.note(200, history.Down)
	s.note(200, history.Lost)
	w, d := s.write(1, 200+write, "t9", "b9"), s.write(1, 200+deletion, "t10", "b9")
	w.Mirror, d.Mirror, d.Kind = true, true, history.Delete
}

// showLessAfter pairs the second archive, whose node shows a lower version than a peer did after a fault of some machine.
func (s *story) showLessAfter(kind, machine string) {
	s.Paired, s.Polls[1].Versions[1] = []int{1}, 7
	s.Faults = slices.Insert(s.Faults, 0, &history.Fault{At: at(19), Kind: kind, Archives: []string{machine}})
	s.Polls = slices.Insert(s.Polls, 2, &history.Poll{Call: call(1, 22, 200), Network: true, Versions: []int64{5, 6}, MayLag: true})
}

// restrict writes a record of b at 200. It returns a search for that at a, with a token, which finds it or not.
func (s *story) restrict(visibility string, embargo, sent float64, found bool) *history.Search {
	r := &s.write(1, 200, "t9", "b9").Records[0]
	r.Visibility, r.Embargo = visibility, int64(at(embargo)/history.Second)
	search := s.search(sent, "b9")
	if search.Query.IDs = []string{"b9"}; !found {
		search.Items = nil
	}
	return search
}

// story is an honest history of two archives, in which every check has something to judge.
type story struct {
	history.History
	deletion                                        *history.Write
	first, second, racing, later, watching, partial *history.Search
}

func (s *story) write(node int, sent float64, token string, ids ...string) *history.Write {
	w := &history.Write{Call: call(node, sent, 200), Kind: history.Bulk, Token: token}
	for _, id := range ids {
		w.Records = append(w.Records, history.Record{ID: id, Start: int64(sent), End: int64(sent), Title: "dune " + id})
	}
	s.Writes = append(s.Writes, w)
	return w
}

func (s *story) items(ids ...string) (items []history.Item) {
	for _, id := range ids {
		for _, w := range s.Writes {
			if i := slices.IndexFunc(w.Records, func(r history.Record) bool { return r.ID == id }); i >= 0 {
				items = append(items, history.Item{Archive: w.Node, ID: id, Digest: w.Records[i].Digest()})
				break
			}
		}
	}
	return items
}

func (s *story) search(sent float64, ids ...string) *history.Search {
	search := &history.Search{
		Call: call(0, sent, 200), Query: history.Query{Phrases: []string{"dune"}}, Items: s.items(ids...),
		Options:  history.Options{Limit: 10, Order: history.Newest, DeadlineMS: 750},
		Coverage: &history.Coverage{Status: "complete", Ratio: 1, Members: 2, Eligible: 2, Asked: 2, Answered: 2, AsOf: time.UnixMicro(int64(at(sent - 5)))},
	}
	s.Searches = append(s.Searches, search)
	return search
}

// turnAway returns a search that gets a 429 from b at 300, beside some others of its client. Another client has searched there before.
func (s *story) turnAway(others int, rivalSent float64) (search *history.Search) {
	rival := s.search(rivalSent)
	rival.Node, rival.Anonymous, rival.Query.IDs = 1, true, []string{"none"}
	for range others + 1 {
		search = s.search(300)
		search.Node, search.Query.IDs = 1, rival.Query.IDs
	}
	search.Status, search.Coverage = 429, &history.Coverage{Status: "refused"}
	return search
}

func (s *story) note(when float64, kind string) {
	s.Faults = append(s.Faults, &history.Fault{At: at(when), Kind: kind, Archives: []string{"b"}, Copied: at(10)})
}

func newStory() *story {
	s := &story{History: history.History{Run: history.Run{Archives: []string{"a", "b"}}}}
	s.write(0, 1, "t1", "a1", "a2")
	s.write(1, 2, "t2", "b1")
	s.write(1, 40, "t3", "b2")
	s.deletion = &history.Write{Call: call(0, 60.1, 204), Kind: history.Delete, Token: "t4", Records: []history.Record{{ID: "a2"}}}
	s.deletion.Done = at(60.8)
	s.Writes = append(s.Writes, s.deletion)
	s.write(1, 80, "t5", "b3")

	s.first, s.second = s.search(50, "b2", "b1"), s.search(51, "a1", "a2")
	s.first.Options.Limit, s.first.Next, s.first.Options.Count, s.first.Matched = 2, true, true, new(4)
	s.second.Options.Limit, s.second.Previous = 2, &s.items("b1")[0]
	s.racing, s.later = s.search(60, "b2", "b1", "a1", "a2"), s.search(65, "b2", "b1", "a1")
	s.racing.Done = at(60.7)
	s.later.Options.Explain, s.later.Coverage.EligibleArchives = true, []string{"a", "b"}
	s.watching = s.search(81, "b3")
	s.watching.Query.IDs, s.watching.Options.After = []string{"b3"}, []string{"t5"}
	s.Gets = []*history.Get{{Call: call(1, 70, 200), ID: "a1", Item: &s.items("a1")[0]}, {Call: call(1, 71, 404), ID: "a2"}}

	s.note(90, history.OldDisk)
	s.note(100, history.Restore)
	s.partial = s.search(95, "a1")
	c := s.partial.Coverage
	c.Status, c.Ratio, c.Answered, c.Missing = "partial", 0.5, 1, []history.Missing{{Archive: "b", Reason: "recovering"}}
	s.Polls = []*history.Poll{
		{Call: call(0, 20, 200), Network: true, Versions: []int64{5, 5}},
		{Call: call(0, 21, 200), Network: true, Versions: []int64{5, 6}},
		{Call: call(1, 96, 503)},
	}
	for node := range 2 {
		final := call(node, 110, 200)
		final.Final = true
		s.Polls = append(s.Polls, &history.Poll{Call: final}, &history.Poll{Call: final, Network: true, Connection: 1, Versions: []int64{7, 7}, Current: 2})
		s.write(node, 110, "t6").Final = true
		everything, own := s.search(110, "b3", "b2", "b1", "a1"), s.search(110)
		everything.Call, own.Call, own.Query = final, final, history.Query{Archives: []int{node}, IDs: []string{"none"}}
	}
	return s
}

func TestEachCheckCatchesItsPlantedFault(t *testing.T) {
	caught := map[Check]bool{}
	for name, c := range map[string]struct {
		doctor func(*story)
		want   []Check
	}{
		"a write in doubt that is seen, and then not": {func(s *story) { s.inDoubt(200, 404) }, []Check{Linearizable}},
		"a queued write that is acknowledged":         {func(s *story) { s.queue(200, 200) }, nil},
		"one that is then lacking":                    {func(s *story) { s.queue(200, 404) }, []Check{Saved}},
		"one that is lost for no reason":              {func(s *story) { s.queue(410, 404) }, []Check{Saved}},
		"one that is lost with its disk":              {func(s *story) { s.queue(410, 404); s.putBack(199, 201.5) }, nil},
		"one that is untold with no new key":          {func(s *story) { s.queue(409, 200) }, []Check{Heals}},
		"one that stays queued":                       {func(s *story) { s.queue(202, 200) }, []Check{Heals}},
		"one that is queued unasked":                  {func(s *story) { s.queue(200, 200).MayQueue = false }, []Check{Writes}},
		"an unconfirmed answer that is complete":      {func(s *story) { s.later.Coverage.UnconfirmedSince = time.Unix(1, 0) }, []Check{TrueCoverage}},
		"a 429 behind a full line":                    {func(s *story) { s.turnAway(4, 295) }, nil},
		"a 429 after half of the deadline":            {func(s *story) { s.turnAway(1, 295).Done = at(300.4) }, nil},
		"a 429 after a noted visit":                   {func(s *story) { s.turnAway(4, 280); s.note(295, history.Visit) }, nil},
		"a 429 with room in the line":                 {func(s *story) { s.turnAway(3, 295) }, []Check{Errors}},
		"a 429 for a light client":                    {func(s *story) { s.turnAway(0, 295).Done = at(300.4) }, []Check{Errors}},
		"a 429 for a lone client":                     {func(s *story) { s.turnAway(4, 280) }, []Check{Errors}},
		"a 429 with no coverage":                      {func(s *story) { s.turnAway(4, 295).Coverage = nil }, []Check{TrueCoverage}},
		"one that an old disk takes back":             {func(s *story) { s.inDoubt(200, 404); s.putBack(199, 201.5) }, nil},
		"one that goes after that disk came":          {func(s *story) { s.inDoubt(200, 200, 404); s.putBack(199, 201.5) }, []Check{Linearizable}},
		"a write in doubt that is seen late":          {func(s *story) { s.inDoubt(404, 200) }, nil},
		"a mirror that has not heard of a seal":       {func(s *story) { s.note(190, history.Seal); s.takeOver(4, 14) }, nil},
		"a mirror that ignores a seal":                {func(s *story) { s.note(190, history.Seal); s.poll(0, 195, 8).Sealed = []int{1}; s.takeOver(4, 14) }, []Check{Writes}},
		"a mirror that has not heard of an unseal":    {func(s *story) { s.refuseAfterUnseal(true) }, nil},
		"a paired node that ignores an unseal":        {func(s *story) { s.refuseAfterUnseal(false) }, []Check{Writes}},
		"a take-over in time":                         {func(s *story) { s.takeOver(4, 14) }, nil},
		"writes that resume late":                     {func(s *story) { s.takeOver(6, 14) }, []Check{TakeOver}},
		"deletes that resume late":                    {func(s *story) { s.takeOver(4, 16) }, []Check{TakeOver}},
		"a take-over by a mirror that may not":        {func(s *story) { s.takeOver(4, 14); s.Paired = nil }, []Check{TrueCoverage}},
		"honest":                                      {func(*story) {}, nil},
		"a saved record is not got":                   {func(s *story) { s.Gets[0].Status, s.Gets[0].Item = 404, nil }, []Check{Saved}},
		"an asked node lacks one":                     {func(s *story) { s.later.Items = s.items("b2", "a1") }, []Check{Saved}},
		"a replaced version returns": {func(s *story) {
			s.write(1, 80.5, "t7", "b3").Records[0].Title = "marsh"
			s.Searches = s.Searches[:5]
			s.Polls = s.Polls[:3]
		}, []Check{Saved}},
		"a deleted record returns": {func(s *story) { s.later.Items = s.racing.Items }, []Check{Deleted}},
		"a delete does not wait":   {func(s *story) { s.deletion.Done = at(60.2) }, []Check{DeletedInFlight}},
		"a frozen planner keeps its page": {func(s *story) {
			stall(s.racing, 63, 60, 63)
			s.Faults = append(s.Faults, &history.Fault{At: at(60.5), Kind: history.Down, Archives: []string{"a"}}, &history.Fault{At: at(63), Kind: history.Up, Archives: []string{"a"}})
		}, []Check{DeletedInFlight}},
		"a planner frozen after the delete writes its page later": {func(s *story) {
			stall(s.racing, 63.1, 60, 63.1)
			s.Faults = append(s.Faults, &history.Fault{At: at(61), Kind: history.Down, Archives: []string{"a"}}, &history.Fault{At: at(63), Kind: history.Up, Archives: []string{"a"}})
		}, []Check{DeletedInFlight}},
		"a stalled client reads the page of a planner that is still frozen": {func(s *story) {
			s.racing.Done, s.racing.Arrived = at(63), at(60.4)
			s.Faults = append(s.Faults, &history.Fault{At: at(60.5), Kind: history.Down, Archives: []string{"a"}}, &history.Fault{At: at(64), Kind: history.Up, Archives: []string{"a"}})
		}, nil},
		"a stalled client reads an earlier page late": {func(s *story) {
			s.racing.Done, s.racing.Arrived = at(63), at(60.7)
			s.Faults = append(s.Faults, &history.Fault{At: at(59), Kind: history.Down, Archives: []string{"a"}}, &history.Fault{At: at(60.05), Kind: history.Up, Archives: []string{"a"}})
		}, nil},
		"an old write is hidden":                      {func(s *story) { s.search(35, "a1", "a2") }, []Check{Lease}},
		"a write before as_of is":                     {func(s *story) { s.search(46).Query.IDs = []string{"b2"} }, []Check{AsOf}},
		"a write after as_of may be":                  {func(s *story) { s.search(44).Query.IDs = []string{"b2"} }, nil},
		"as_of is too old":                            {func(s *story) { s.later.Coverage.AsOf = time.UnixMicro(int64(at(34))) }, []Check{AsOf}},
		"a token is ignored":                          {func(s *story) { s.watching.Items = nil }, []Check{After}},
		"partial is called complete":                  {func(s *story) { s.partial.Coverage.Status = "complete" }, []Check{TrueCoverage}},
		"min_coverage is not met":                     {func(s *story) { s.partial.Options.MinCoverage = 0.7 }, []Check{TrueCoverage}},
		"max_fanout is passed":                        {func(s *story) { s.later.Options.MaxFanout = 1 }, []Check{TrueCoverage}},
		"there is no coverage":                        {func(s *story) { s.later.Coverage = nil }, []Check{TrueCoverage}},
		"a dead node answers":                         {func(s *story) { s.note(64, history.Down); s.note(66, history.Up) }, []Check{TrueCoverage}},
		"the order is wrong":                          {func(s *story) { slices.Reverse(s.later.Items) }, []Check{ExactPage}},
		"a record is altered":                         {func(s *story) { s.later.Items[0].Digest++ }, []Check{ExactPage}},
		"a record is no match":                        {func(s *story) { s.later.Query.Not = "b1" }, []Check{ExactPage}},
		"a short page is not last":                    {func(s *story) { s.later.Next = true }, []Check{ExactPage}},
		"a page repeats a record":                     {func(s *story) { s.second.Items, s.second.Next = s.items("b1", "a1"), true }, []Check{Paging}},
		"a next link is lacking":                      {func(s *story) { s.first.Next = false }, []Check{Lease}},
		"the count is off":                            {func(s *story) { *s.first.Matched++ }, []Check{Count}},
		"a version falls":                             {func(s *story) { s.Polls[1].Versions[1] = 4 }, []Check{ForwardOnly}},
		"or over a restart":                           {func(s *story) { s.Polls[1].Versions[1], s.Polls[1].Connection = 4, 9 }, []Check{ForwardOnly}},
		"or on an old disk":                           {func(s *story) { s.restartOnOldDisk().Versions[1] = 4 }, []Check{ForwardOnly}},
		"where it may be left out":                    {func(s *story) { s.restartOnOldDisk().Versions[1] = history.Withheld }, nil},
		"the node's own falls there":                  {func(s *story) { s.restartOnOldDisk().Versions[0] = 4 }, []Check{ForwardOnly, OwnVersion}},
		"a get goes back":                             {func(s *story) { s.get(60.2, 404); s.get(60.3, 200) }, []Check{ReadsForward}},
		"unless the two overlap":                      {func(s *story) { s.get(60.2, 404); s.get(60.205, 200) }, nil},
		"a search goes back":                          {func(s *story) { s.slowWrite(); s.later.Items = s.items("b2", "b1", "a1") }, []Check{ReadsForward}},
		"unless the write failed":                     {func(s *story) { s.slowWrite().Status = 503; s.later.Items = s.items("b2", "b1", "a1") }, nil},
		"a reply is late":                             {func(s *story) { stall(s.later, 65.9, 65.76, 65.8) }, []Check{OnTime}},
		"a planner hangs up late":                     {func(s *story) { s.later.Failure, s.later.Status, s.later.Done = history.Broken, 0, at(65.9) }, []Check{OnTime}},
		"unless it was killed in time":                {func(s *story) { s.kill(65.2) }, nil},
		"even if only the kill is noted":              {func(s *story) { s.kill(65.2); s.Faults[len(s.Faults)-2].Kind = history.Killed }, nil},
		"and not when it was already late":            {func(s *story) { s.kill(65.88) }, []Check{OnTime}},
		"nor after it had hung up":                    {func(s *story) { s.kill(65.95) }, []Check{OnTime}},
		"a stalled one may be":                        {func(s *story) { stall(s.later, 65.9, 65.76, 65.82); s.pause(65.76, 65.82) }, nil},
		"but not if no fault stalled it":              {func(s *story) { stall(s.later, 65.9, 65.76, 65.82) }, []Check{OnTime}},
		"nor long after the fault":                    {func(s *story) { stall(s.later, 77, 65.76, 77); s.pause(65.76, 65.82) }, []Check{OnTime}},
		"nor a deadline after one that it outlived":   {func(s *story) { stall(s.later, 67, 65.76, 67); s.pause(65.1, 65.7) }, []Check{OnTime}},
		"nor after a fault before it":                 {func(s *story) { stall(s.later, 65.9, 65.76, 65.82); s.pause(64.9, 64.99) }, []Check{OnTime}},
		"but not by a stall in its wait":              {func(s *story) { stall(s.later, 65.9, 65.1, 65.76); s.pause(65.1, 65.76) }, []Check{OnTime}},
		"or after the reply had come":                 {func(s *story) { stall(s.later, 67, 65.9, 67); s.later.Arrived = at(65.9); s.pause(65.9, 67) }, []Check{OnTime}},
		"a page comes just after a delete":            {func(s *story) { s.racing.Done = at(60.81) }, []Check{DeletedInFlight}},
		"a planner stalls unnoted and keeps its page": {func(s *story) { stall(s.racing, 63, 60, 63) }, []Check{DeletedInFlight, OnTime}},
		"an owner shows less than a peer did":         {func(s *story) { s.Polls[1].Versions[1], s.Polls[4].Versions[1] = 8, 8 }, []Check{OwnVersion}},
		"a paired one does after another's fault":     {func(s *story) { s.showLessAfter(history.Up, "a") }, []Check{OwnVersion}},
		"or after its own":                            {func(s *story) { s.showLessAfter(history.Up, "b") }, []Check{OwnVersion}},
		"or before an upgrade":                        {func(s *story) { s.showLessAfter(history.Killed, "b"); s.note(23, history.Upgrade) }, []Check{OwnVersion}},
		"but release 0.4.0 may":                       {func(s *story) { s.showLessAfter(history.Killed, "b"); s.note(23, history.NewProgram) }, nil},
		"only until its upgrade":                      {func(s *story) { s.showLessAfter(history.Killed, "b"); s.note(21, history.NewProgram) }, []Check{OwnVersion}},
		"and not until its mirror's": {func(s *story) {
			s.showLessAfter(history.Killed, "b")
			s.note(23, history.NewProgram)
			s.Faults[len(s.Faults)-1].Archives[0] = "b-mirror"
		}, []Check{OwnVersion}},
		"or without saying so":                   {func(s *story) { s.showLessAfter(history.Up, "b"); s.Polls[2].MayLag = false }, []Check{OwnVersion}},
		"or by a note that is only for searches": {func(s *story) { s.showLessAfter(history.Killed, "b") }, []Check{OwnVersion}},
		"or after its mirror's":                  {func(s *story) { s.showLessAfter(history.Up, "b-mirror") }, []Check{OwnVersion}},
		"or after any partition":                 {func(s *story) { s.showLessAfter(history.Partition, "a") }, []Check{OwnVersion}},
		"partial lacks nobody":                   {func(s *story) { s.later.Coverage.Status = "partial" }, []Check{TrueCoverage}},
		"complete is in doubt":                   {func(s *story) { s.later.Coverage.InDoubt = true }, []Check{TrueCoverage}},
		"a 503 is bare":                          {func(s *story) { s.Polls[2].Omits = "Retry-After" }, []Check{Errors}},
		"a bad bulk is taken":                    {func(s *story) { s.write(0, 200, "t7", "a3").Spoilt = true }, []Check{Writes}},
		"a bad bulk leaves a record": {func(s *story) {
			w := s.write(0, 3, "", "a3")
			w.Spoilt, w.Status, s.later.Items = true, 400, s.items("b2", "a3", "b1", "a1")
		}, []Check{Saved}},
		"an insert replaces":                 {func(s *story) { s.write(0, 200, "t7", "a1").Kind = history.Insert }, []Check{Writes}},
		"a replace inserts":                  {func(s *story) { s.write(0, 200, "t7", "a2").Kind = history.Replace }, []Check{Writes}},
		"a free id is taken":                 {func(s *story) { w := s.write(0, 200, "", "a2"); w.Kind, w.Status = history.Insert, 409 }, []Check{Writes}},
		"an open archive refuses":            {func(s *story) { s.write(1, 200, "", "b4").Status = 403 }, []Check{Writes}},
		"a sealed one does not":              {func(s *story) { s.note(199, history.Seal); s.write(1, 200, "t7", "b4") }, []Check{Writes}},
		"a removed member is not counted":    {func(s *story) { s.rekey(155) }, nil},
		"nor a new one, by an earlier as_of": {func(s *story) { s.rekey(164) }, nil},
		"but by a later":                     {func(s *story) { s.rekey(170) }, []Check{Lease, Membership}},
		"unless the roster is in doubt":      {func(s *story) { c := s.rekey(170).Coverage; c.Status, c.InDoubt = "partial", true }, nil},
		"or the search is of another":        {func(s *story) { s.rekey(170).Query.Archives = []int{0} }, nil},
		"doubt hides no counted member": {func(s *story) {
			c := s.rekey(170).Coverage
			c.Status, c.InDoubt, c.Members = "partial", true, 2
		}, []Check{Lease}},
		"a search of a removed member is a 400": {func(s *story) {
			search := s.rekey(155)
			search.Query.Archives, search.Status, search.Coverage, search.Items = []int{1}, 400, nil, nil
		}, []Check{TrueCoverage}},
		"a new member is unknown before it writes": {func(s *story) {
			s.rekey(155)
			s.Gets = append(s.Gets, &history.Get{Call: call(0, 160.5, 404), Archive: 1, ID: "b1"})
		}, nil},
		"but not afterwards": {func(s *story) {
			s.rekey(155)
			s.Gets = append(s.Gets, &history.Get{Call: call(0, 162, 404), Archive: 1, ID: "b1"})
		}, []Check{Saved}},
		"nor to itself": {func(s *story) {
			s.rekey(155)
			s.Gets = append(s.Gets, &history.Get{Call: call(1, 170, 404), Archive: 1, ID: "b1"})
		}, []Check{Saved}},
		"a planner that is cut off counts a removed member": {func(s *story) { s.rekey(157); s.ofA(156) }, nil},
		"but not once it has heard":                         {func(s *story) { s.rekey(125); s.ofA(156) }, []Check{Membership}},
		"nor in a search of all":                            {func(s *story) { s.rekey(157); s.ofA(156).Query.Archives = nil }, []Check{Membership}},
		"a removed member is not listed":                    {func(s *story) { s.rekey(155); s.poll(0, 130, -1); s.poll(0, 165, 8) }, nil},
		"it comes back with a lower version":                {func(s *story) { s.rekey(155); s.poll(0, 130, -1); s.poll(0, 165, 0) }, []Check{ForwardOnly}},
		"or shows one itself":                               {func(s *story) { s.rekey(155); s.poll(1, 160.5, 3).Connection = 2 }, []Check{OwnVersion}},
		"a get ends before a delete does":                   {func(s *story) { s.racingGet(60.7) }, nil},
		"a delete overtakes a get":                          {func(s *story) { s.racingGet(60.81) }, []Check{DeletedInFlight}},
		"unless the record was on its way":                  {func(s *story) { s.racingGet(60.81).Transit = 20 * ms }, nil},
		"a removed member answers":                          {func(s *story) { s.rekey(155); s.search(156, "b3", "b2", "b1", "a1") }, []Check{Membership}},
		"an old disk is ready":                              {func(s *story) { s.Polls[2].Status = 200 }, []Check{OldDisk}},
		"an old disk takes a write":                         {func(s *story) { s.write(1, 97, "t7") }, []Check{OldDisk}},
		"a node never shows another's version":              {func(s *story) { s.withhold(1, true) }, []Check{Heals}},
		"or never its own":                                  {func(s *story) { s.withhold(0, false) }, []Check{Heals}},
		"which it need not while it may lag":                {func(s *story) { s.withhold(0, true) }, nil},
		"a member stays stale":                              {func(s *story) { s.Polls[4].Current = 1 }, []Check{Heals}},
		"a 503 may not have happened":                       {func(s *story) { s.write(0, 3, "", "a3").Status = 503 }, nil},
		"or it may":                                         {func(s *story) { s.write(0, 3, "", "a3").Status = 503; s.later.Items = s.items("b2", "a3", "b1", "a1") }, nil},
		"but not in part": {func(s *story) {
			s.write(0, 3, "", "a3", "a4").Status = 503
			s.later.Items = s.items("b2", "a3", "b1", "a1")
		}, []Check{Saved}},
		"a copy that lacks nothing loses nothing": {func(s *story) {
			s.Faults[0].Copied, s.Faults[1].Kind = at(85), history.AcceptLoss
			s.write(1, 97, "t7", "b4")
			s.Searches = s.Searches[:6]
			s.search(115, "b4", "b3", "b2", "b1", "a1")
			s.Polls = append(s.Polls[:3], &history.Poll{Call: call(1, 101, 200)})
		}, nil},
		"a lost write is not missed": {func(s *story) {
			s.Faults[1].Kind, s.Searches = history.AcceptLoss, s.Searches[:7]
			s.Polls, s.Searches[6].Items = s.Polls[:3], s.items("b1", "a1")
			s.Polls = append(s.Polls, &history.Poll{Call: call(1, 101, 200)})
			s.Searches[6].Options.After = []string{"t3"}
		}, []Check{After}},
		"an own record is hidden at another member":   {func(s *story) { s.restrict(history.Own, 0, 300, false) }, nil},
		"an own record is shown at another member":    {func(s *story) { s.restrict(history.Own, 0, 300, true) }, []Check{Hidden}},
		"a record for members is shown with no token": {func(s *story) { s.restrict(history.Members, 0, 300, true).Anonymous = true }, []Check{Hidden}},
		"a record for members is left out with one":   {func(s *story) { s.restrict(history.Members, 0, 300, false) }, []Check{Lease}},
		"a record is shown during its embargo":        {func(s *story) { s.restrict("", 310, 300, true) }, []Check{Hidden}},
		"a record is hidden just after its embargo":   {func(s *story) { s.restrict("", 250, 300, false) }, nil},
		"a record is hidden long after its embargo":   {func(s *story) { s.restrict("", 230, 300, false) }, []Check{Lease}},
		"a hidden record is counted": {func(s *story) {
			search := s.restrict(history.Own, 0, 300, false)
			search.Options.Count, search.Matched = true, new(1)
		}, []Check{Count}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.doctor(s)
			slices.SortStableFunc(s.Writes, func(a, b *history.Write) int { return int(a.Sent - b.Sent) })
			report, err := s.judged(false)
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(report.Violated(), c.want) || name == "honest" && len(report.Unknown()) > 0 {
				t.Errorf("want %q violated:\n%v", c.want, report)
			}
			for _, check := range c.want {
				caught[check] = true
			}
		})
	}
	if len(caught) != len(Checks) {
		t.Errorf("faults are planted only for %v", caught)
	}
}

func TestNothingJudgedIsUnknown(t *testing.T) {
	report, err := Judge(&history.History{Run: history.Run{Archives: []string{"a"}}}, false)
	if err != nil || !slices.Equal(report.Unknown(), Checks[:slices.Index(Checks, TakeOver)]) {
		t.Errorf("%v\n%v", err, report)
	}
}

func TestAsOfIsReadOnThePlannersOwnClock(t *testing.T) {
	for _, skew := range []time.Duration{-7 * time.Minute, 7 * time.Minute} {
		for _, c := range []struct {
			sent float64
			want []Check
		}{{44, nil}, {47, []Check{AsOf}}} {
			s := newStory()
			s.search(c.sent).Query.IDs = []string{"b2"}
			for _, search := range s.Searches {
				search.Coverage.AsOf = search.Coverage.AsOf.Add(skew)
			}
			for _, call := range calls(&s.History) {
				call.Date += history.Time(skew.Microseconds())
			}
			report, err := s.judged(true)
			if err != nil || !slices.Equal(report.Violated(), c.want) {
				t.Errorf("skew %v, sent at %g: %v\n%v", skew, c.sent, err, report)
			}
		}
	}
}
