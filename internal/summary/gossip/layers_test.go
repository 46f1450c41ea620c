package gossip

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// stocked returns a settled network in which node i has words(i) words.
func stocked(t *testing.T, size int, keptBytes int64, words func(i int) int) *network {
	n := newNetwork(t, size, 1)
	n.keptBytes = keptBytes
	for i, a := range n.nodes {
		if words(i) > 0 {
			a.write(words(i))
		}
	}
	n.startAll()
	n.within(20*time.Second, "the start", n.converged)
	return n
}

// oneLarge gives the first node a filter of several slices.
func oneLarge(i int) int {
	if i == 0 {
		return 70_000
	}
	return 3000
}

// oneHuge makes each of those slices longer than a chunk.
func oneHuge(i int) int {
	if i == 0 {
		return 750_000
	}
	return 3000
}

// listedLayer is one slice of a tier.
type listedLayer struct {
	name        tier.Name
	slice, size int
}

// The first bytes of a keeper's request, of its offer, and of the receipt for one.
const msgGetLayer, msgOfferLayer, msgReceipt = keeper.FirstMessage + 4, keeper.FirstMessage + 6, keeper.FirstMessage + 8

// listed returns the layers of a's stack that pass a test.
func (a *node) listed(test func(slice int) bool) (refs []listedLayer) {
	for _, t := range a.entry(a.id).Manifest.Stack() {
		for slice := range entry.Slices {
			if test(slice) {
				refs = append(refs, listedLayer{t.Name, slice, int(t.LayerSize)})
			}
		}
	}
	return refs
}

func (a *node) layers() []listedLayer { return a.listed(func(int) bool { return true }) }

func (a *node) held(owner *node, ref listedLayer) *tier.Slice {
	return manifest.SliceNamed(a.Layers(), owner.id, ref.slice, &ref.name)
}

func (a *node) holds(owner *node, refs []listedLayer) bool {
	return len(refs) > 0 && !slices.ContainsFunc(refs, func(ref listedLayer) bool { return a.held(owner, ref) == nil })
}

func (a *node) keeps(owner *node) bool { return a.holds(owner, owner.layers()) }

// duties returns those of an owner's layers that fall to a's group.
func (a *node) duties(owner *node) []listedLayer {
	groups := manifest.Groups(a.roster)
	return owner.listed(func(slice int) bool {
		return manifest.SliceGroup(owner.id, slice, groups) == manifest.Group(a.id, groups)
	})
}

// doesDuty reports whether a holds those, or is spare beside enough of its group that are not.
func (a *node) doesDuty(owner *node) bool {
	if a.role() != manifest.Spare {
		return a.holds(owner, a.duties(owner))
	}
	groups := manifest.Groups(a.roster)
	keepers := slices.DeleteFunc(slices.Clone(a.net.nodes), func(b *node) bool {
		return manifest.Group(b.id, groups) != manifest.Group(a.id, groups) || b.role() == manifest.Spare
	})
	return len(keepers) >= keeper.LeastKeepers
}

func (a *node) layerBytes() (size int) {
	for _, ref := range a.layers() {
		size += ref.size
	}
	return size
}

// offerOf returns the message in which an owner offers a layer.
func offerOf(owner *node, l *tier.Layer) []byte {
	layer, _ := l.AppendSent(l.Append([]byte{byte(owner.id)}), 0, l.SentSize())
	return wire.AppendBlob([]byte{msgOfferLayer}, wire.Field|wire.Blob, layer)
}

func TestASmallAllianceKeepsEverythingInFewFiles(t *testing.T) {
	n := stocked(t, 20, 16<<20, oneLarge)
	n.run(15 * time.Second)
	for _, a := range n.nodes {
		for _, owner := range n.nodes {
			if !a.keeps(owner) {
				t.Errorf("node %d lacks a layer of %d", a.id, owner.id)
			}
		}
		if files := a.Stats().Kept.Files; files == 0 || files > 3 {
			t.Errorf("node %d has %d files", a.id, files)
		}
	}
}

func TestTheGroupIsKeptThenTheSmallestThatFit(t *testing.T) {
	const budget = 1_500_000
	n := stocked(t, 32, budget, func(i int) int { return 1500 + 200*i })
	n.run(manifest.Lease + 15*time.Second)
	for _, a := range n.nodes {
		var optional, skipped []*node
		for _, owner := range n.nodes {
			switch {
			case !a.doesDuty(owner):
				t.Errorf("node %d lacks its group's share of %d", a.id, owner.id)
			case a == owner || len(a.duties(owner)) == len(owner.layers()):
			case a.keeps(owner):
				optional = append(optional, owner)
			default:
				skipped = append(skipped, owner)
			}
		}
		if len(optional) == 0 || len(skipped) == 0 || a.Stats().Kept.Bytes > budget {
			t.Fatalf("node %d keeps %d others in %d bytes, and skips %d", a.id, len(optional), a.Stats().Kept.Bytes, len(skipped))
		}
		largest, smallest := optional[len(optional)-1].layerBytes(), skipped[0].layerBytes()
		if largest*3/4 > smallest {
			t.Errorf("node %d keeps a layer of %d bytes and skips one of %d", a.id, largest, smallest)
		}
	}
}

func TestLayersSurviveARestart(t *testing.T) {
	n := stocked(t, 6, 16<<20, oneLarge)
	n.run(15 * time.Second)
	a := n.nodes[1]
	a.start()
	n.within(2*time.Second, "the restart", n.converged)
	if s := a.Stats().Kept; s.Fetched != 0 || !a.keeps(n.nodes[0]) {
		t.Errorf("after a restart: %+v", s)
	}
}

func TestLostLayersOfADeadOwnerComeFromItsKeepers(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"wiped":   func(a *node) { a.disk = vfs.NewMem() },
		"crashed": func(a *node) { a.disk = a.disk.Crash(1) },
		"rotted": func(a *node) {
			names, _ := a.disk.List(".")
			for _, name := range names {
				data, _ := vfs.ReadFile(a.disk, name)
				_ = vfs.WriteFile(a.disk, name, flipped(data, len(data)/2))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := stocked(t, 6, 16<<20, oneLarge)
			n.run(15 * time.Second)
			dead, a := n.nodes[0], n.nodes[1]
			dead.dead = true
			damage(a)
			a.start()
			n.within(20*time.Second, "fetching again", func() bool { return a.keeps(dead) && n.converged() })
		})
	}
}

func TestAReplacedLayerIsKeptForALeaseAndThenFreed(t *testing.T) {
	t.Parallel()
	n := stocked(t, 4, 16<<20, func(int) int { return 3000 })
	owner, a := n.nodes[0], n.nodes[1]
	old := owner.layers()
	owner.write(6000)
	n.within(20*time.Second, "the fold", func() bool { return owner.layers()[0] != old[0] && n.converged() })
	n.throughout(manifest.Lease-time.Second, "both are held", func() bool { return a.holds(owner, old) && a.keeps(owner) })
	n.within(15*time.Second, "dropping the old layer", func() bool { return !a.holds(owner, old) })

	n.keepWriting(n.nodes, time.Second, 700)
	n.run(5 * time.Minute)
	names, onDisk := a.disk.Names(), a.keptOnDisk()
	if s := a.Stats().Kept; len(names) > 10 || onDisk > 2*s.Bytes {
		t.Errorf("%d files of %d bytes for %+v", len(names), onDisk, s)
	}
}

func TestOnlyDutiesOutlastTheirManifest(t *testing.T) {
	n := stocked(t, 16, 16<<20, oneLarge)
	owner, a := n.nodes[0], n.nodes[1]
	old, duties := owner.layers(), a.duties(owner)
	if !a.keeps(owner) || len(duties) == 0 || len(duties) == len(old) {
		t.Fatalf("it has the duty to keep %d layers of %d", len(duties), len(old))
	}
	owner.write(60_000)
	n.within(20*time.Second, "the fold", func() bool { return !slices.Contains(owner.layers(), old[0]) && n.converged() })
	for i, ref := range old {
		if held := a.holds(owner, old[i:i+1]); held != slices.Contains(duties, ref) {
			t.Errorf("layer %d is held: %v", i, held)
		}
	}
}

func TestAForgedLayerIsRejectedAndFetchedElsewhere(t *testing.T) {
	n := stocked(t, 6, 16<<20, oneLarge)
	a, owner := n.nodes[1], n.nodes[0]
	n.expectErrors = true
	n.tamper = func(from, _ wire.NodeID, body []byte) []byte {
		if from == owner.id && body[0] > msgGetLayer && len(body) > 100 {
			return flipped(body, 90)
		}
		return body
	}
	a.disk = vfs.NewMem()
	a.start()
	n.within(10*time.Second, "fetching", n.converged)
	if s := a.Stats().Kept; s.Rejected == 0 || !a.keeps(owner) {
		t.Errorf("%+v", s)
	}
}

func TestKeepingNeverSyncsAndOutlivesAFailingDisk(t *testing.T) {
	t.Parallel()
	n := stocked(t, 4, 16<<20, oneHuge)
	a, broken := n.nodes[1], true
	a.disk = vfs.NewMem()
	a.disk.SetHook(func(op vfs.Op, name string) error {
		if op == vfs.OpSync || op == vfs.OpSyncDir {
			t.Errorf("synced %s", name)
		}
		if broken && op == vfs.OpWrite {
			return errors.New("no space")
		}
		return nil
	})
	a.start()
	n.run(20 * time.Second)
	if e := a.entry(0); !n.fresh() || e.Synced || !a.keeps(n.nodes[2]) || a.Stats().Kept.DiskErrors == 0 {
		t.Errorf("on a full disk: synced %v, %+v", e.Synced, a.Stats().Kept)
	}
	broken = false
	n.within(time.Minute, "catching up", n.converged)
	a.start()
	if n.within(5*time.Second, "a restart", n.converged); a.Stats().Kept.BytesReceived > 100_000 || !a.keeps(n.nodes[0]) {
		t.Errorf("the large layers were not found on the disk: %+v", a.Stats().Kept)
	}
}

func TestLayersThatRotWhileInUseHideNothingAndAreReplaced(t *testing.T) {
	n := stocked(t, 6, 16<<20, oneLarge)
	n.run(15 * time.Second)
	owner, keeper := n.nodes[0], n.nodes[1]
	for _, disk := range []*vfs.Mem{owner.summary.(*vfs.Mem), keeper.disk} {
		for _, name := range disk.Names() {
			data, _ := vfs.ReadFile(disk, name)
			for bit := 8 * 256; bit < 8*len(data); bit += 7 {
				_ = disk.FlipBit(name, uint64(bit))
			}
		}
	}
	judge := func(word string) (byOwner, byKeeper bool) {
		p := manifest.NewPruner(&query.Query{Op: query.Word, Words: []string{word}}, query.Page{})
		return owner.pub.JudgeSelf(p).RuledOut(), p.Judge(keeper.entry(owner.id).Manifest, keeper.Layers()).RuledOut()
	}
	findsAll := func() bool {
		for i := 1; i <= owner.written; i += 97 {
			if byOwner, byKeeper := judge(fmt.Sprintf("%dw0", i)); byOwner || byKeeper {
				return false
			}
		}
		return true
	}
	if byOwner, byKeeper := judge("absent"); byOwner || byKeeper || !findsAll() {
		t.Fatal("a damaged page was believed")
	}
	n.within(30*time.Second, "the repair", func() bool {
		byOwner, byKeeper := judge("absent")
		return byOwner && byKeeper
	})
	if !findsAll() {
		t.Error("the repair lost a word")
	}
}

func TestASmallNewLayerComesUnaskedAndIsFetchedIfThatIsLost(t *testing.T) {
	n := stocked(t, 6, 16<<20, func(int) int { return 0 })
	owner, unlucky := n.nodes[0], n.nodes[1]
	n.delay = 100 * time.Millisecond
	requests := make([]int, len(n.nodes))
	n.tamper = func(from, to wire.NodeID, body []byte) []byte {
		if body[0] == msgGetLayer {
			requests[from]++
		} else if body[0] > msgGetLayer && to == unlucky.id && requests[to] == 0 {
			return nil
		}
		return body
	}
	owner.write(1500)
	n.within(10*time.Second, "the fold", func() bool { return len(owner.layers()) > 0 && n.converged() })
	n.run(2 * manifest.Lease)
	for _, a := range n.nodes {
		if !a.keeps(owner) || (requests[a.id] > 0) != (a == unlucky) {
			t.Errorf("node %d: keeps the layer %v, after %d requests", a.id, a.keeps(owner), requests[a.id])
		}
	}
}

func TestLayersThatNoManifestListsAreFewAndSoonDropped(t *testing.T) {
	n := stocked(t, 3, 16<<20, func(int) int { return 0 })
	owner, a := n.nodes[0], n.nodes[2]
	for i := range 100 {
		built, err := tier.Build(entrytest.Run(nil), nil, tier.Options{Salt: uint64(i)})
		if err != nil {
			t.Fatal(err)
		}
		owner.Carry(a.id.FirstMachine(), wire.Bulk, offerOf(owner, built.Slice(0).Top()))
		n.run(10 * time.Millisecond)
	}
	if held := a.Stats().Kept.Layers; held != 8 {
		t.Errorf("%d layers are held", held)
	}
	n.within(2*manifest.Lease, "dropping them", func() bool { return a.Stats().Kept.Layers == 0 })
}

func TestALargeAllianceGetsItsFreshLayersThroughRelays(t *testing.T) {
	n := stocked(t, 256, 16<<20, func(int) int { return 0 })
	n.run(manifest.MaxPace) // until the owners count as quiet
	offers, requests := 0, 0
	n.tamper = func(_, _ wire.NodeID, body []byte) []byte {
		if body[0] == msgGetLayer {
			requests++
		} else if body[0] > msgGetLayer && body[0] != msgReceipt {
			offers++
		}
		return body
	}
	writers := n.nodes[:40]
	for _, owner := range writers {
		owner.write(200)
	}
	n.run(time.Second)
	n.within(10*time.Second, "the versions", n.converged)
	keepers := len(writers) * entry.Slices * keeper.LeastKeepers
	first := n.nodes[100+slices.IndexFunc(n.nodes[100:], func(a *node) bool { return a.role() == manifest.Keeps })]
	if held := first.Stats().Kept.Layers; held < 10 || requests > 0 || offers > keepers/2 {
		t.Errorf("%d layers went to %d keepers in %d messages and after %d requests", held, keepers, offers, requests)
	}
}

// An owner's layers take longer than its gossip, as they do in the bulk lane. It dies as soon as anybody has its version.
func TestAnOwnerThatDiesAsItsVersionLeavesHasNamedNoLayerThatIsLost(t *testing.T) {
	n := stocked(t, 30, 16<<20, func(int) int { return 100 })
	owner := n.nodes[0]
	n.tamper = func(from, to wire.NodeID, body []byte) []byte {
		if from != owner.id || body[0] < keeper.FirstMessage {
			return body
		}
		body = slices.Clone(body)
		n.after(300*time.Millisecond, func() {
			if !owner.dead {
				_ = n.nodes[to].deliver(owner, body)
			}
		})
		return nil
	}
	before := owner.pub.Version()
	owner.write(50)
	n.observe = func(a *node) { owner.dead = owner.dead || a != owner && a.entry(owner.id).Version > before }
	n.run(5 * time.Second)
	for _, a := range n.nodes[1:] {
		if !owner.dead || !a.doesDuty(owner) {
			t.Fatalf("node %d lacks a layer of the last version", a.id)
		}
	}
}

func TestOnlyTheKeepersOfABusyOwnerFollowEachOfItsVersions(t *testing.T) {
	n := stocked(t, 30, 16<<20, func(int) int { return 100 })
	owner, a := n.nodes[0], n.nodes[1]
	stop := n.keepWriting(n.nodes[:1], 200*time.Millisecond, 3)
	n.run(time.Minute)
	before, version := a.Stats().Kept.Fetched, owner.pub.Version()
	n.run(time.Minute)
	if got, duties := a.Stats().Kept.Fetched-before, uint64(owner.pub.Version()-version)*entry.Slices/4; got > duties*3/2 {
		t.Errorf("it took in %d layers, of which %d were its duties", got, duties)
	}
	stop()
	n.within(45*time.Second, "keeping all of the owner once it rests", func() bool { return n.converged() && a.keeps(owner) })
}

func TestASecondMachineThatSignsSendsAndServesItsLayers(t *testing.T) {
	n := stocked(t, 8, 16<<20, func(int) int { return 3000 })
	first := n.nodes[0]
	n.second = &node{net: n, id: first.id, ordinal: 1, disk: vfs.NewMem(), summary: vfs.NewMem(), chain: first.chain}
	n.second.start()
	n.run(10 * time.Second)
	first.dead = true
	n.run(2 * manifest.Lease)
	n.second.pub.Start(first.incarnation + 1)
	for _, words := range []int{2000, 750_000} { // the second are too many to be offered
		n.second.write(words)
		n.run(10 * time.Second)
		for _, a := range n.nodes[1:] {
			if !a.keeps(n.second) || n.second.Stats().Kept.Layers > 0 {
				t.Fatalf("after %d words node %d lacks a layer, or the second machine keeps others'", words, a.id)
			}
		}
	}
}

func TestKeepersFetchALargeFoldFromEachOtherBeforeItIsUsed(t *testing.T) {
	t.Parallel()
	n := stocked(t, 7, 16<<20, func(i int) int { return 600_000 * max(1-i, 0) })
	owner := n.nodes[0]
	var announced []tier.Listed
	var before uint64
	for len(announced) != 1 {
		before = owner.Stats().Kept.BytesSent
		owner.write(40_000)
		n.run(1500 * time.Millisecond)
		announced = owner.entry(owner.id).Manifest.NextStack()
	}
	n.within(time.Minute, "the fold", func() bool { return owner.layers()[0].name == announced[0].Name })
	for _, a := range n.nodes {
		if !a.holds(owner, owner.layers()[:entry.Slices]) {
			t.Errorf("node %d lacks the fold as it comes into use", a.id)
		}
	}
	if sent, size := owner.Stats().Kept.BytesSent-before, entry.Slices*uint64(announced[0].LayerSize); sent > 2*size {
		t.Errorf("the owner sent %d bytes of a tier of %d", sent, size)
	}
}

func TestALayerLeavesAThinUplinkOnceAndFillsNoQueue(t *testing.T) {
	t.Parallel()
	n := stocked(t, 2, 64<<20, func(int) int { return 0 })
	owner, other := n.nodes[0], n.nodes[1]
	owner.uplink = 40 << 10
	n.path = func(_, to wire.MachineID) wire.Path {
		return wire.Path{State: wire.Up, Rate: uint32(n.nodes[to.Member()].uplink)}
	}
	owner.write(750_000)
	var queued time.Duration
	n.within(20*time.Minute, "the fetch", func() bool {
		queued = max(queued, owner.queueEnds-n.now)
		return len(owner.layers()) > 0 && other.keeps(owner)
	})
	if sent, size := owner.Stats().Kept.BytesSent, owner.layerBytes(); sent > uint64(size) || queued > 8*time.Second {
		t.Errorf("the owner sent %d bytes for layers of %d, and they waited for up to %v", sent, size, queued)
	}
}

func TestLayersLeaveMostOfAThinLineToWrites(t *testing.T) {
	t.Parallel()
	for _, words := range []int{60_000, 400_000} {
		n := stocked(t, 4, 64<<20, func(int) int { return 0 })
		owner := n.nodes[0]
		owner.uplink = 100 << 10
		owner.pub.SpareLine(func() bool { return true })
		owner.write(words)
		var queued time.Duration
		n.within(20*time.Minute, "the fetch", func() bool {
			queued = max(queued, owner.queueEnds-n.now)
			return len(owner.layers()) > 0 && n.nodes[1].keeps(owner) && n.nodes[2].keeps(owner) && n.nodes[3].keeps(owner)
		})
		if oneLayer := time.Duration(owner.layerBytes()/entry.Slices) * time.Second / time.Duration(owner.uplink); queued > oneLayer+time.Second/2 {
			t.Errorf("layers of %d bytes filled the line for %v", owner.layerBytes(), queued)
		}
	}
}

func TestShortRunsLeaveNoDeadLayersBehind(t *testing.T) {
	n := stocked(t, 4, 16<<20, func(int) int { return 3000 })
	a := n.nodes[1]
	for range 6 { // each start builds its small tiers anew
		n.startAll()
		n.run(45 * time.Second)
	}
	if onDisk, held := a.keptOnDisk(), a.Stats().Kept.Bytes; onDisk > held*3/2 {
		t.Errorf("%d bytes are on the disk, and %d are held", onDisk, held)
	}
}

func (a *node) keptOnDisk() (size int64) {
	for _, name := range a.disk.Names() {
		data, _ := vfs.ReadFile(a.disk, name)
		size += int64(len(data))
	}
	return size
}
