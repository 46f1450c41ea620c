// Package pacing has the estimates by which a search decides whom to ask when, how long to wait, and which proofs to buy.
// A poor estimate costs requests or time, and never an answer. Nothing here sends a message, reads a clock or rules an archive out.
//
// The terms are those of package planner. The measurements are in journal/outranking.md and journal/one-planner.md.
package pacing

import "time"

// Settings are all the numbers that were fitted to benchmarks.
type Settings struct {
	// Round trips of up to CheapTrip are cheap enough for waves that double, for up to DoublingTime.
	CheapTrip, DoublingTime time.Duration
	// Distant is a round trip long enough that a user would notice one more.
	Distant time.Duration
	// Turnaround is the time allowed for a member's work and queue in one round.
	Turnaround time.Duration
	// WaveWait is the time, beyond its round trip and the lag, that the next wave waits for a member.
	WaveWait time.Duration

	// Leaders is how many of the best targets are likely to have most of a page of UsualLimit.
	Leaders, UsualLimit int
	// WordlessWave is the first wave of a search with no word or tag, whose bounds are close to the truth.
	WordlessWave int
	// TightShare is the part of a first wave of distant members that is kept, if bounds are tight and a second wave fits.
	TightShare float64
	// FloorFrom is the fewest targets for which a small first wave is sent even though none can be outranked. Its floor
	// shortens the replies of the others.
	FloorFrom int
	// HungryGrowth replaces doubling while the page is not full: a wave is then this many times as large as all before
	// it together. Most such searches never fill their page, and must ask every target anyway.
	HungryGrowth int

	// SlowWork is the time that a slow machine may take. Among the many that loose bounds leave, some are slow.
	SlowWork time.Duration
	// An archive of LargeRecords may need all of that time for a wide search. It is asked within LargeWait of the start.
	LargeRecords float64
	LargeWait    time.Duration
	// It sends its share of a page's records with its first reply, which at VastRecords is all of them. Such a one does not wait for late hints.
	VastRecords float64
	// ClaimWait is the time that a keeper is allowed for each claim, which may take a read from its disk.
	ClaimWait time.Duration
	// FewUnready is so few targets that asking the farthest costs less than the risk of waiting for their proofs.
	FewUnready int
	// A target with FarBehind pages' worth of tight bounds ahead of it waits for a wave, however distant it is.
	FarBehind int
	// BarrenReplies is how many more barren replies than good hits belie tight bounds.
	BarrenReplies int

	// A search with over HintedFrom targets gets hints before proofs. With fewer, the second round of probes costs more than it saves.
	// In an area it gets them only of the HintedInArea with the best bounds.
	HintedFrom, HintedInArea int
	// With no area, hints are tested at once if they leave only FewPromising.
	FewPromising int
	// If its bounds are loose, and its first floor leaves WideShare of the targets that wait, those are all asked at once.
	WideShare float64

	// Narrow is the largest wave whose members all send some records.
	Narrow int
	// LaterBodies bounds the records requested from all members of a later wave together. Its floor may be too low to
	// keep the replies small.
	LaterBodies int
	// HastyBodies is the most records requested from a whole wave when each member is asked for a full page to save a
	// round trip.
	HastyBodies int
	// FloorSetters is how many of the best targets are always asked for a whole page of hits, if a floor can outrank others.
	// With fewer the floor is lower, and more archives are asked (journal/fewer-hits.md).
	FloorSetters int

	// AskCPU, ProbeCPU and ProofCPU are what each takes at both ends.
	AskCPU, ProbeCPU, ProofCPU time.Duration
	// AskCPU is that of an archive of up to WarmRecords. A larger one has more segments, and reads more of them from its disk. An
	// ask of it is taken to cost more by the root of its size, and up to ColdFactor times.
	WarmRecords, ColdFactor float64
	// FarRisk is added for an ask over the Internet. It stands for the chance that it is lost or late, and spoils the search.
	FarRisk time.Duration
	// LinePrice is what a line's time costs, as a share of a CPU's. DelayPrice is the same for the time that a search waits for a keeper.
	LinePrice, DelayPrice float64
	// SpareChance is the chance that learning when and where an archive had a word spares an ask, by how many of its
	// words have been claimed before.
	SpareChance [7]float64
	// MostKeys is how many keys of a silent target are claimed, if any one of them could spare it.
	MostKeys int
	// An inquiry whose proofs would take over ShareTime on the lines is shared among up to MostShares keepers.
	ShareTime  time.Duration
	MostShares int

	// HedgeSlack is how long past its round trip and its queue a machine may take before it is overdue.
	HedgeSlack time.Duration
	// LastSlack is the time before the deadline at which a last hedge is meant to be answered.
	LastSlack time.Duration
	// PastBurst is the least time between a request and its hedge, so that one burst of loss does not take both.
	PastBurst time.Duration
	// Each request to an archive with copies earns one credit, and hedging an overdue one spends AsksPerHedge. Credit for up
	// to HedgeBurst hedges can be saved. Without credit a request is hedged only after a third of the deadline, so
	// slowness everywhere cannot double the load.
	AsksPerHedge, HedgeBurst int64
}

// Tuned is what every search uses. It is never changed.
var Tuned = Settings{
	CheapTrip: 10 * time.Millisecond, DoublingTime: 100 * time.Millisecond, Distant: 120 * time.Millisecond,
	Turnaround: 100 * time.Millisecond, WaveWait: 20 * time.Millisecond,

	Leaders: 4, UsualLimit: 10, WordlessWave: 12, TightShare: 0.6, FloorFrom: 20, HungryGrowth: 3,
	SlowWork: 450 * time.Millisecond, LargeRecords: 32e6, VastRecords: 384e6, LargeWait: 70 * time.Millisecond, ClaimWait: 250 * time.Microsecond,
	FewUnready: 32, FarBehind: 8, BarrenReplies: 8,
	HintedFrom: 128, HintedInArea: 96, FewPromising: 64, WideShare: 0.9,
	Narrow: 64, LaterBodies: 1024, HastyBodies: 4096, FloorSetters: 48,

	AskCPU: 200 * time.Microsecond, ProbeCPU: 200 * time.Microsecond, ProofCPU: 12 * time.Microsecond, FarRisk: 600 * time.Microsecond,
	WarmRecords: 2e6, ColdFactor: 5,
	LinePrice: 0.3, DelayPrice: 0.02, SpareChance: [...]float64{0.6, 0.5, 0.35, 0.3, 0.25, 0.2, 0},
	MostKeys: 4, ShareTime: 40 * time.Millisecond, MostShares: 3,

	HedgeSlack: 40 * time.Millisecond, LastSlack: 60 * time.Millisecond, PastBurst: 15 * time.Millisecond, AsksPerHedge: 32, HedgeBurst: 64,
}
