package planner

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
)

// plan says, for one search, which members are eligible and why the others are not. The eliminator fills it in. After
// that targets are only removed, by dropRuledOut, and the stages record each one's fate.
type plan struct {
	// targets are the eligible members, in order of id.
	targets []target
	// bystanders are the other members that the weigher asks for their statistics, in order of id.
	bystanders []target
	// strangers are searched archives that a write token names and the roster does not.
	strangers []string
	ruledOut  verdicts
	// passable has, in a request for changes, the places that members' manifests move to if they rule the members out.
	passable []passage

	// confirmed counts the members whose beats show no roster newer than ours.
	confirmed int
	// confirmedBeside and confirmedApart are those of them on this machine and elsewhere. This node is in neither.
	confirmedBeside, confirmedApart int
	unproved                        unproved
	disputed                        bool // the roster may be one side of a fork
	// closed says that the search names only this node's own archive. Any other may have a new node in a later roster.
	closed bool
	// oldest is the age, at the start, of the oldest beat that the search relies on.
	oldest time.Duration
	// unconfirmedSince is set if this node answers for its own archive under its home lease.
	unconfirmedSince time.Time
	copied           bool // some target has a copy that may be asked
	// refused says that admission has turned the search away, perhaps before its manifests were opened, or has ended it.
	refused bool
}

func (p *plan) eligible() int { return len(p.targets) + len(p.strangers) }

// find returns the target or the bystander with an id, or nil.
func (p *plan) find(id wire.NodeID) *target {
	for _, list := range [...][]target{p.targets, p.bystanders} {
		if i, ok := findTarget(list, id); ok {
			return &list[i]
		}
	}
	return nil
}

func findTarget(targets []target, id wire.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(targets, id, func(t target, id wire.NodeID) int { return cmp.Compare(t.id, id) })
}

// dropRuledOut removes the targets that keepers' proofs have ruled out, and returns how many of them had been asked.
// It moves the others, so no pointer to one may be in use.
func (p *plan) dropRuledOut() (asked int) {
	kept := 0
	for i := range p.targets {
		if t := &p.targets[i]; t.ruledOut() {
			p.ruledOut.byManifest(t.id, t.judgement.Cause)
			asked += one(t.asked)
		} else if kept++; kept <= i {
			p.targets[kept-1] = *t
		}
	}
	p.targets = slices.Delete(p.targets, kept, len(p.targets))
	return asked
}

// target is an eligible member.
type target struct {
	id      wire.NodeID
	archive string
	// manifest is the one version by which the member is judged throughout; it may be nil.
	manifest *manifest.Manifest
	records  int64 // how many it holds, by that version
	// judgement is what that version proves. It is zero unless somebody vouches for the
	// version, and the version covers the writes that the search must see.
	judgement manifest.Judgement
	copies    copies
	watched   bool // Request.After has a token for it
	silent    bool // it has no live beat
	vouched   bool // it is silent, but its witnesses vouch for its manifest
	confirms  bool // it is counted in plan.confirmed

	trip  time.Duration // its round trip; zero until that is looked up
	halts bool          // that machine often stands still

	watch
	proving
	fate
}

// ruledOut reports whether a proof has made the target ineligible. A reply counts for more, be it sound or not.
func (t *target) ruledOut() bool { return t.judgement.RuledOut() && !t.answered && !t.rejected }

// proving is the state of a target's proofs.
type proving struct {
	claimed   manifest.KeySet // the keys that keepers have been asked to prove
	hinted    manifest.KeySet // and those for which a hint would do
	hints     []manifest.Hint // that have come, until they have been tested
	forecast  int64           // the bound that they foretell, if there are any
	silentAt  time.Duration   // when to insist on its proofs, if it has been asked and has not answered
	inquiries int16           // that are open, and have a claim about it
	tests     int16           // those of them that test its hints
	insisted  bool
}

// ready reports whether no proof about the target is on its way, nor any hint.
func (p *proving) ready() bool { return p.inquiries == 0 }

// copies says on what terms a search may ask a member's machines other than its leader. By the zero value it may not.
type copies struct {
	naming   *pledge.Pledge // lets them answer
	firstEra manifest.Era   // what they must hold
	// answerer is the machine that has last answered an ask of this search, if pinned says that one has.
	answerer wire.MachineID
	pinned   bool
}

// fate is what became of a target. At the end it has answered, or is outranked, or is missing for a reason.
type fate struct {
	asked, answered, outranked bool
	rejected                   bool // it sent a bad reply, so its manifest is not believed either
	reason                     coverage.Reason
	sameRoster                 bool // a reply showed that the target has no roster newer than ours
}
