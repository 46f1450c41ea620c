package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/view"
)

// TestStories plays the files of testdata, with the model judging throughout. After
// -rewrite, review the differences. A block holds one command a line, and then what they print.
//
// Nodes are n0, n1 and so on; n2.w0 is the first witness that n2 started with, n2.x0 the first member that
// was none, n2.twin its twin, m2 its newest mirror, n1..n4 a range, site0 every third node, and "others" every node that the line does not name before. See story.do for the commands.
func TestStories(t *testing.T) { playStories(t, false) }

// A seed plays another history whenever the code or the generator changes, so each bug that one found is kept as a
// story, testdata/found-*. experiments/planted/found.py takes out each fix, and checks that its story then fails.
func TestSeedsThatOnceFailed(t *testing.T) { playStories(t, true) }

func playStories(t *testing.T, found bool) {
	t.Parallel()
	for _, path := range must(filepath.Glob("testdata/*")) {
		if name := filepath.Base(path); strings.HasPrefix(name, "found-") == found {
			twice := !strings.Contains(name, "paired-") && bytes.Contains(must(os.ReadFile(path)), []byte("mirror"))
			t.Run(name, func(t *testing.T) { playStory(t, path, !twice) })
			if twice {
				t.Run(name+", paired", func(t *testing.T) { playStory(t, path, true) })
			}
		}
	}
}

// A story with a mirror is played twice: unpaired, as before the witnesses have greeted, and paired. Where a block's outcomes
// differ, it gives both, and this line comes between them.
const ifPaired = "if paired:\n"

func playStory(t *testing.T, path string, paired bool) {
	t.Parallel()
	s := &story{t: t, unpaired: !paired, copies: map[*Node]Disk{}}
	datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
		s.out.Reset()
		for line := range strings.Lines(d.Input) {
			if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) != "" {
				s.do(s.parse(line))
			}
			if s.World != nil && s.Err() != nil {
				d.Fatalf(t, "%s: %v", line, s.Err())
			}
		}
		switch first, second, differs := strings.Cut(d.Expected, ifPaired); {
		case differs && paired:
			return first + ifPaired + s.out.String()
		case differs:
			return s.out.String() + ifPaired + second
		}
		return s.out.String()
	})
}

// far is the round trip between any two of a story's sites, so that no node can tell the other two apart by itself.
const far = 80 * time.Millisecond

type story struct {
	*World
	t        *testing.T
	out      strings.Builder
	copies   map[*Node]Disk
	memory   memory         // as of "suspend"
	trusted  *roster.Roster // the one on which "set-stewards" is signed
	serial   int
	unpaired bool
	write    *Write    // the last one acknowledged
	unheard  *Write    // the last one sent
	open     []*Search // started with "begin"
}

// command is a verb, groups of nodes that "/" divides, and options.
type command struct {
	verb    string
	nodes   []*Node
	second  []*Node
	options map[string]string
}

func (c command) has(option string) bool { _, ok := c.options[option]; return ok }

func (s *story) parse(line string) command {
	fields := strings.Fields(line)
	c := command{verb: fields[0], options: map[string]string{}}
	group := &c.nodes
	for _, field := range fields[1:] {
		var a, b int
		switch {
		case field == "/":
			group = &c.second
		case field == "others":
			for _, n := range s.members() {
				if !slices.Contains(c.nodes, n) && !slices.Contains(c.second, n) {
					*group = append(*group, n)
				}
			}
		case scans(field, "site%d", &a):
			for i := a; i < len(s.Nodes); i += len(s.Sites) {
				*group = append(*group, s.Nodes[i])
			}
		case scans(field, "n%d..n%d", &a, &b):
			*group = append(*group, s.Nodes[a:b+1]...)
		case scans(field, "n%d.w%d", &a, &b):
			first := placement.First(s.alliance.Chain(EmptyDisk().home).Current().At(1), wire.NodeID(a))
			*group = append(*group, s.Nodes[first[b]])
		case scans(field, "n%d.x%d", &a, &b):
			first := placement.First(s.alliance.Chain(EmptyDisk().home).Current().At(1), wire.NodeID(a))
			rest := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return int(n.ID) == a || slices.Contains(first, n.ID) })
			*group = append(*group, rest[b])
		case scans(field, "m%d", &a):
			*group = append(*group, s.Nodes[a].mirrors[len(s.Nodes[a].mirrors)-1])
		case scans(field, "n%d.twin", &a):
			*group = append(*group, s.Nodes[a].twin)
		case scans(field, "n%d", &a):
			*group = append(*group, s.Nodes[a])
		default:
			name, value, _ := strings.Cut(field, "=")
			c.options[name] = strings.ReplaceAll(value, "+", " ")
		}
	}
	return c
}

func scans(field, format string, into ...any) bool {
	_, err := fmt.Sscanf(field, format, into...)
	return err == nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c command) duration(option string) time.Duration {
	return must(time.ParseDuration(c.options[option]))
}

func (c command) number(option string) int { return must(strconv.Atoi(c.options[option])) }

func (c command) place() *[2]float64 {
	var at [2]float64
	if !scans(c.options["at"], "%g,%g", &at[0], &at[1]) {
		return nil
	}
	return &at
}

// setPledge gives a node a setting, or with "old-" that of release 0.3.0.
func (c command) setPledge(n *Node) {
	kind, ok := map[string]pledge.Kind{
		"manifest": pledge.Manifest, "sealed": pledge.Manifest, "anything": pledge.Anything, "old-area": pledge.RetiredArea, "old-sealed": pledge.RetiredSealed,
	}[c.options["pledge"]]
	if !ok {
		panic("unknown pledge " + c.options["pledge"])
	}
	n.Setting, n.Sealed = kind, c.options["pledge"] == "sealed"
}

func (s *story) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *story) do(c command) {
	switch c.verb {
	case "found":
		s.found(c)
	case "advance":
		s.Advance(c.duration("by"))
	case "cut":
		if s.Cut(c.nodes, c.second); !c.has("one-way") {
			s.Cut(c.second, c.nodes)
		}
	case "heal":
		s.Heal()
	case "weather":
		if s.Weather = (Weather{Delay: c.duration("delay")}); c.has("gossip") {
			s.Weather.GossipDelay = c.duration("gossip")
		}
		if c.has("stray") {
			s.Weather.Stray = 1
		}
	case "admit":
		for range c.number("count") {
			if n := s.Admit(c.nodes[0]); !c.has("stopped") {
				n.Start()
			}
		}
	case "fork":
		s.Fork(func() { s.step(c.nodes) }, func() { s.step(c.second) })
	case "trust":
		s.trusted = s.alliance.Roster
	case "set-stewards":
		s.SetStewards(s.trusted)
	case "finish":
		for _, search := range s.open {
			s.report(search)
		}
		s.open = nil
	default:
		for _, n := range c.nodes {
			s.doAt(n, c)
		}
	}
}

// step has a steward admit a node through the first of nodes, or remove the others if there are any.
func (s *story) step(nodes []*Node) {
	for _, n := range nodes[1:] {
		s.Remove(n, nodes[0])
	}
	if len(nodes) == 1 {
		s.Admit(nodes[0]).Start()
	}
}

// found starts an alliance. Unless it is empty, node i has one record "survey" at i*10,50.
// The node that "but" names keeps the default pledge.
func (s *story) found(c command) {
	s.World = NewMirrored(1, c.number("size"), func(i int) bool { return c.has("mirrors") && i < c.number("mirrors") })
	if s.Unpaired = s.unpaired || c.has("unpaired"); testing.Verbose() {
		s.Log = os.Stdout
	}
	if c.has("resumes") {
		s.Resumes = func(*Node) bool { return true }
	}
	if c.has("offices") {
		s.MarkLast(c.number("offices"))
	}
	if c.has("sites") {
		s.Sites = [][]time.Duration{{0, far, far}, {far, 0, far}, {far, far, 0}}
	}
	for _, n := range s.Machines() {
		if !c.has("lean") { // a lean node keeps only the filters that fall to its group
			n.KeptBytes = 1 << 20
		}
		if c.has("pledge") && c.options["but"] != fmt.Sprint("n", n.ID) {
			c.setPledge(n)
		}
		n.Start()
	}
	s.AwaitReady(10 * time.Second)
	for i, n := range s.Nodes {
		if s.serial++; !c.has("empty") {
			n.Write(Put("first", "survey", &[2]float64{float64(i % 18 * 10), 50}, s.serial))
		}
	}
	s.Advance(15 * time.Second)
}

func (s *story) doAt(n *Node, c command) {
	simple := map[string]func(){
		"start": n.Start, "stop": n.Stop, "leave": n.Leave, "kill": n.Kill, "crash": n.Crash, "pause": n.Pause, "resume": n.Resume, "accept-loss": n.AcceptLoss,
		"copy":       func() { s.copies[n] = n.Copy() },
		"copy-files": func() { s.copies[n] = n.Copy().ByFiles() },
		"rollback":   func() { n.Restore(s.copies[n], c.has("machine")) },
		"wipe":       func() { n.Restore(EmptyDisk(), c.has("machine")) },
		"move":       func() { n.host++ },
		"rename":     func() { n.names++ },
		"twin":       func() { n.Twin(s.copies[n], c.has("image"), c.second...) },
		"lie":        func() { n.Lie(c.second[0]) },
		"vouch":      n.Vouch,
		"ready":      func() { s.Await(time.Minute, n.Ready) },
		"restart":    func() { n.Kill(); n.Start(); s.Await(time.Minute, n.Ready) },
		"stall":      func() { n.process.unheard = true },
		"unstall":    func() { n.process.unheard = false },
		"mute":       func() { n.process.muted = true },
		"skew":       func() { n.Skew = c.duration("by") },
		"set":        func() { c.setPledge(n) },
		"remove":     func() { s.Remove(n, c.second[0]) },
		"readmit":    func() { s.Readmit(n, c.second[0]) },
		"reset":      func() { s.Reset(n, c.second[0]) },
		"remark":     func() { s.Remark(n, c.second[0]) },
		"ordinary": func() {
			s.alliance.Step(roster.Step{Action: roster.MakeOrdinary, Archive: n.Archive})
			s.Submit(c.second[0])
		},
		"resumed":      func() { s.printf("resumed n%d: %v", n.ID, n.process.Witness.Stats().Resumes > 0) },
		"suspend":      func() { s.memory = n.memory.clone() },
		"revert":       func() { n.memory = s.memory.clone() },
		"current":      func() { s.printf("current m%d: %v", n.of.ID, n.process.mirror.Ready()) },
		"overtake":     func() { n.Overtake(s.copies[n], c.second) },
		"stray":        func() { n.Stray(s.copies[n], c.second) },
		"unmirror":     func() { n.Mirror = nil },
		"remirror":     func() { n.Mirror = n.mirrors[0] },
		"new-mirror":   func() { n.NewMirror() },
		"admit-mirror": func() { s.AdmitMirror(n, c.second[0]) },
		"reply":        func() { s.awaitReply(n, c, s.now, s.unheard) },
		"submit":       func() { s.Submit(n) },
		"handover":     n.CopyInRoster,
		"await":        func() { s.Await(time.Minute, func() bool { return n.process.Witness.Status().Answers }) },
		"status":       func() { s.status(n, c.has("why")) },
		"touch":        func() { s.printf("touch n%d: %v", n.ID, n.process.Witness.InTouch(n.process.clock())) },
		"pledge":       func() { s.pledge(n, c.second[0], c.has("held")) },
		"write":        func() { s.send(n, c, s.puts(c)...) },
		"delete":       func() { s.send(n, c, store.Op{Kind: store.Delete, ID: c.options["id"]}) },
		"search":       func() { s.report(s.search(n, c)) },
		"begin":        func() { s.open = append(s.open, s.search(n, c)) },
	}
	do, ok := simple[c.verb]
	if !ok {
		s.t.Fatalf("unknown command %q", c.verb)
	}
	do()
}

// puts makes one record or, with count, that many with a number after their id and a word of their own.
func (s *story) puts(c command) (ops []store.Op) {
	if s.serial++; !c.has("count") {
		return []store.Op{Put(c.options["id"], c.options["text"], c.place(), s.serial)}
	}
	for i := range c.number("count") {
		s.serial++
		ops = append(ops, Put(fmt.Sprint(c.options["id"], i), fmt.Sprint(c.options["text"], " word", s.serial), c.place(), s.serial))
	}
	return ops
}

// send waits for the reply, unless the client goes away.
func (s *story) send(n *Node, c command, ops ...store.Op) {
	began, write := s.now, n.Write(ops...)
	if s.unheard = write; !c.has("unheard") {
		s.awaitReply(n, c, began, write)
	}
}

func (s *story) awaitReply(n *Node, c command, began time.Duration, write *Write) {
	s.Await(time.Minute, func() bool { return write.Done })
	outcome := "acknowledged"
	if write.Err != nil {
		outcome = write.Err.Error()
	} else {
		s.write = write
	}
	if c.verb == "delete" && s.now > began+s.witnessing(n) {
		outcome += ", after a wait"
	}
	s.printf("%s n%d: %s", c.verb, n.ID, outcome)
}

// witnessing is the longest that sound witnesses take over a write.
func (s *story) witnessing(n *Node) time.Duration {
	roundTrip := 2 * (s.Weather.Delay + s.Weather.Jitter + taskDelay)
	if n.Mirror != nil { // which comes first, and wakes a task at each end
		return 2 * (roundTrip + taskDelay)
	}
	return roundTrip
}

func (s *story) search(n *Node, c command) *Search {
	req := Ask(c.options["text"], c.place(), 0.1)
	var after *Write
	if c.has("after") {
		after = s.write
	}
	if c.has("of") {
		req.Archives.Only = []string{c.options["of"]}
	}
	if c.has("strict") {
		req.MinCoverage = 1
	}
	if c.has("oldest") {
		req.Page.Order = query.Oldest
	}
	req.Page.Count = c.has("count")
	if c.has("limit") {
		req.Page.Limit = c.number("limit")
	}
	if c.has("deadline") {
		req.Deadline = c.duration("deadline")
	}
	return n.Search(req, after)
}

func (s *story) report(search *Search) {
	s.Await(time.Minute, func() bool { return search.Done })
	c := search.Coverage
	line := fmt.Sprintf("search n%d: %s, %d eligible, %d asked", search.planner.ID, c.Status, c.Eligible, c.Asked)
	// Whether a sound one that was asked answers before it is outranked is chance. So those that could not have are named.
	if unasked := min(c.Outranked, c.Eligible-c.Asked); unasked > 0 {
		line += fmt.Sprintf(", %d outranked", unasked)
	}
	for _, n := range s.Nodes {
		if slices.Contains(c.OutrankedArchives, n.Archive) && (!n.Running() || n.process.Reads() != nil || search.planner.process.Path(n.machineID()).State != wire.Up) {
			line += fmt.Sprintf(", n%d outranked while away", n.ID)
		}
	}
	if c.RosterInDoubt {
		line += ", roster in doubt"
	}
	for _, m := range c.Missing[:min(len(c.Missing), 3)] {
		line += fmt.Sprintf(", %s %s", short(m.Archive), m.Reason)
	}
	var found []string
	for _, hit := range search.Hits {
		found = append(found, short(hit.Archive)+"/"+hit.ID)
	}
	s.printf("%s; found %v", line, found)
}

func short(archive string) string { return fmt.Sprint("n", must(strconv.Atoi(archive[1:]))) }

func (s *story) status(n *Node, why bool) {
	status := n.process.Witness.Status()
	line := fmt.Sprintf("status n%d: answers=%v writes=%v", n.ID, status.Answers, status.Writes)
	if why {
		line += "\n  " + cmp.Or(status.Problem, status.Notice, "no reason is given")
	}
	s.printf("%s", line)
}

// pledge prints the pledge by which planner could judge n. Witnesses list no owner that is running, so with held
// it is enough that all of them vouch for the pledge's number.
func (s *story) pledge(n, planner *Node, held bool) {
	planner.process.View.Read(func(v *view.State) {
		p, _, ok := vouching.ReadPledges(v, planner.process.clock()).Of(n.ID)
		if m := v.Entries[n.ID].Manifest; !ok && onceAlone(v.Roster, n.ID) && m != nil && m.Standing.Own != nil {
			s.printf("pledge n%d: %v, witnesses %v, but it was once alone", n.ID, m.Standing.Own.Kind, m.Standing.Own.Witnesses)
			return
		}
		if m := v.Entries[n.ID].Manifest; held && m != nil && m.Standing.Own != nil {
			p, ok = m.Standing.Own, holdsPledge(v, n.ID, m.Standing.Own)
		}
		if !ok {
			s.printf("pledge n%d: none usable", n.ID)
			return
		}
		s.printf("pledge n%d: %v, witnesses %v", n.ID, p.Kind, p.Witnesses)
	})
}
