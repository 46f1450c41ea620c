package judge

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/testing/tidebench/history"
)

type span struct{ from, to history.Time }

type spans []span

// cover reports whether one span holds the whole call.
func (s spans) cover(call *history.Call) bool {
	return slices.ContainsFunc(s, func(s span) bool { return s.from <= call.Sent && call.Done <= s.to })
}

// touch reports whether a span holds any part of the call.
func (s spans) touch(call *history.Call) bool {
	return slices.ContainsFunc(s, func(s span) bool { return s.from <= call.Done && call.Sent <= s.to })
}

func (s spans) end(at history.Time) {
	for i := range s {
		s[i].to = min(s[i].to, at)
	}
}

// loss is an archive's return to the disk that it had at copied.
type loss struct {
	archive                 int
	copied, accepted, ready history.Time
}

// outage is a time for which an archive must go on without one machine.
type outage struct {
	span
	archive      int
	machine, how string
}

// faults is what the notes in a history imply for each archive.
type faults struct {
	down       map[int]spans
	mirrorDown map[int]spans
	dying      map[string]spans     // by machine: from SIGKILL until it was seen to be dead
	dropped    map[int]history.Time // when its mirror was first dropped
	mirrored   bool
	old        map[int]spans // it has no mirror, and its disk lacks an acknowledged write
	sealed     map[int]spans
	// A mirror knows of a seal only through its node. It must refuse records once a manifest has newly shown
	// the seal or a reply has told of it, and may do so until the archive has taken one again.
	mirrorSealed, mirrorMayRefuse map[int]spans
	away                          map[int]spans // from before its removal until its new key acknowledged a write
	gone                          map[int]spans // from a lease after its removal had settled until its admission
	upgraded                      history.Time  // an earlier release need not word its errors as this one does
	losses                        []loss
	outages                       []outage
	swapped                       map[int]spans // from each copy of either machine's disk until that was put back
}

func readFaults(h *history.History) *faults {
	f := &faults{down: map[int]spans{}, old: map[int]spans{}, sealed: map[int]spans{}, away: map[int]spans{}, gone: map[int]spans{}}
	f.mirrorDown, f.dropped, f.mirrored = map[int]spans{}, map[int]history.Time{}, h.Mirrors
	f.swapped, f.mirrorSealed, f.mirrorMayRefuse = map[int]spans{}, map[int]spans{}, map[int]spans{}
	f.dying = map[string]spans{}
	swapped := map[int]history.Fault{}
	for _, note := range h.Faults {
		for _, name := range note.Archives {
			a, down := slices.Index(h.Archives, name), f.down
			if archive, isMirror := strings.CutSuffix(name, history.MirrorSuffix); isMirror && a < 0 {
				a, down = slices.Index(h.Archives, archive), f.mirrorDown
			}
			if note.Killed != 0 {
				f.dying[name] = append(f.dying[name], span{note.Killed, note.At})
			}
			switch note.Kind {
			case history.Down:
				down[a] = append(down[a], span{note.At, never})
			case history.Up:
				down[a].end(note.At)
			case history.Lost:
				f.outages = append(f.outages, outage{span{note.At, never}, a, name, cmp.Or(note.Detail, "lost")})
			case history.Back:
				for i, o := range f.outages {
					if o.machine == name {
						f.outages[i].to = min(o.to, note.At)
					}
				}
			case history.DropMirror:
				f.dropped[a] = cmp.Or(f.dropped[a], note.At)
			case history.Upgrade:
				f.upgraded = note.At
			case history.Seal:
				f.sealed[a] = append(f.sealed[a], span{note.At, never})
				f.mirrorMayRefuse[a] = append(f.mirrorMayRefuse[a], span{note.At, never})
				f.mirrorSealed[a] = append(f.mirrorSealed[a], span{min(sealShown(h, a, note.At), sealSaid(h, a, note.At)), never})
			case history.Unseal:
				f.mirrorSealed[a].end(note.At)
				for _, w := range h.Writes {
					if w.Node == a && w.OK() && w.Kind != history.Delete && w.Sent > note.At {
						f.mirrorMayRefuse[a].end(w.Done)
					}
				}
				f.sealed[a].end(note.At)
			case history.Remove:
				f.away[a] = append(f.away[a], span{note.At, never})
			case history.Removed:
				f.gone[a] = append(f.gone[a], span{note.At + lease, never})
			case history.Admit:
				f.gone[a].end(note.At)
				for _, w := range h.Writes {
					if w.Node == a && w.OK() && w.Sent > note.At {
						f.away[a].end(w.Done)
					}
				}
			case history.OldDisk:
				swapped[a], f.swapped[a] = *note, append(f.swapped[a], span{note.Copied, note.At})
				lacked := func(w *history.Write) bool { return w.Node == a && w.OK() && w.Sent > note.Copied && w.Done < note.At }
				if !h.Mirrors && slices.ContainsFunc(h.Writes, lacked) {
					f.old[a] = append(f.old[a], span{note.At, never})
				}
			case history.Restore:
				f.old[a].end(note.At)
			case history.AcceptLoss:
				f.old[a].end(note.At)
				// A copy that lacked nothing is the current disk. The node goes on writing to it, and loses nothing.
				wentOn := func(w *history.Write) bool {
					return w.Node == a && w.OK() && w.Sent > swapped[a].At && w.Done < note.At
				}
				if slices.ContainsFunc(h.Writes, wentOn) {
					continue
				}
				l := loss{a, swapped[a].Copied, note.At, never}
				for _, p := range h.Polls {
					if p.Node == a && !p.Network && p.OK() && p.Sent > note.At {
						l.ready = min(l.ready, p.Done)
					}
				}
				f.losses = append(f.losses, l)
			}
		}
	}
	return f
}

// sealShown returns when, after a moment, some machine first showed an archive as sealed that it had last shown as open.
func sealShown(h *history.History, archive int, after history.Time) history.Time {
	wasSealed := map[machine]bool{}
	for _, p := range h.Polls {
		sealed := slices.Contains(p.Sealed, archive)
		if sealed && p.Sent > after && !wasSealed[machineOf(&p.Call)] {
			return p.Done
		}
		if p.Versions != nil {
			wasSealed[machineOf(&p.Call)] = sealed
		}
	}
	return never
}

// sealSaid returns when, after a moment, an archive first refused a record as sealed. An earlier release may say so too soon.
func sealSaid(h *history.History, archive int, after history.Time) history.Time {
	for _, note := range h.Faults {
		if note.Kind == history.Upgrade {
			after = max(after, note.At)
		}
	}
	first := never
	for _, w := range h.Writes {
		if w.Node == archive && w.Status == 403 && w.Sent > after {
			first = min(first, w.Done)
		}
	}
	return first
}

// stopped returns when the machine that a call went to was dead or frozen.
func (f *faults) stopped(call *history.Call) spans {
	if call.Mirror {
		return f.mirrorDown[call.Node]
	}
	return f.down[call.Node]
}

// mute reports whether no machine of an archive could have answered a search or a get.
func (f *faults) mute(archive int, call *history.Call) bool {
	return f.down[archive].cover(call) && (!f.mirrored || f.mirrorDown[archive].cover(call))
}

// unmirrored reports whether a write that needed its mirror was made while that was down.
func (f *faults) unmirrored(w *history.Write) bool {
	return f.mirrorDown[w.Node].cover(&w.Call) && w.Done < cmp.Or(f.dropped[w.Node], never)
}

// lost reports whether a write had certainly been given up by then.
func (f *faults) lost(w *history.Write, by history.Time) bool {
	return slices.ContainsFunc(f.losses, func(l loss) bool {
		return l.archive == w.Node && l.copied < w.Sent && w.Done < l.accepted && l.accepted < by
	})
}
