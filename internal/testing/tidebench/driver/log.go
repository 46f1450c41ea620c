package driver

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

// Log is what one or more drivers saw of a run, after its warm-up.
type Log struct {
	Plan               Plan
	BrokenOff          bool                 // Plan.Duration is then as long as it lasted
	Searches           map[string][]Outcome // by kind
	Writes             []WriteOutcome
	Samples            []Sample
	Troubles           map[string]int // why searches were not complete, or writes not acknowledged
	Spoiled            Spoiled
	NodeCPU, DriverCPU float64   // seconds
	AnonMiB            []float64 // of each node's process at the end
	Sent               Sent      // by all members, in as long as the timed part
}

// Outcome is what became of one search.
type Outcome struct {
	Delay, Latency    time.Duration // from the moment it was due until it was sent, and until it came back
	Held              time.Duration // by its planner, which tells that only past the deadline
	Second            int32         // of the run in which it was due
	Eligible, Asked   int32
	Outranked, Probes int32
	Missing           []uint16 // the numbers of the first mostMissing archives that it lacked
	Reasons           []string // why it lacked the first FewMissing
	Planner           uint16
	Status            uint8
	Again             bool // an earlier planner had hung up, or could not be reached
	Count, Explain    bool // as the query had them; Probes is known only with Explain
}

const mostMissing = 64

// The values of Outcome.Status.
const (
	failed = iota
	complete
	partial
	refused
)

var (
	statusNames = []string{"failed", oracle.Complete, oracle.Partial, oracle.Refused}
	statuses    = statusNames[complete:]
)

// WriteOutcome is what became of one write.
type WriteOutcome struct {
	Latency          time.Duration
	Ended            int64 // microseconds since 1970
	Archive, Records int
	Delete, Acked    bool
	Replied          bool // if only with a refusal
}

// Sample is a reply that was kept for the oracle. Its moments are microseconds since 1970.
type Sample struct {
	Query        *mix.Query
	Number       uint64 // of the query in its mix
	Second       int32  // of the run in which it was due
	Began, Ended int64
	Reply        []byte
}

// NewLog returns the log of a run that has yet to begin.
func NewLog(plan Plan) *Log {
	return &Log{Plan: plan, Searches: map[string][]Outcome{}, Troubles: map[string]int{}, Spoiled: newSpoiled(), Sent: Sent{}}
}

// AddSearch notes a search that ended with a status of the oracle's, or with none. Unless it is complete, reason says why.
func (l *Log) AddSearch(kind string, o Outcome, status, reason string) {
	o.Status = uint8(slices.Index(statuses, status) + 1)
	if l.Searches[kind] = append(l.Searches[kind], o); o.Status != complete {
		l.note("search " + statusNames[o.Status] + ": " + reason)
	}
}

// AddWrite notes a write. Unless it was acknowledged, trouble says why.
func (l *Log) AddWrite(o WriteOutcome, trouble string) {
	if l.Writes = append(l.Writes, o); !o.Acked {
		l.note("write: " + trouble)
	}
}

func (l *Log) note(trouble string) {
	const kept = 200 // descriptions may each name another archive
	if len(l.Troubles) >= kept && l.Troubles[trouble] == 0 {
		trouble = "others"
	}
	l.Troubles[trouble]++
}

const logFormat = "tidebench log 2"

// Save writes the log of one driver.
//
//	gzip, with its CRC-32, whose comment is logFormat: the Log in gob encoding
func (l *Log) Save(path string) error {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	zip.Comment = logFormat
	if err := errors.Join(gob.NewEncoder(zip).Encode(l), zip.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o600)
}

func readLog(path string) (*Log, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	zip, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil || zip.Comment != logFormat {
		return nil, errors.New("not a driver's log of this version")
	}
	data, err := io.ReadAll(zip)
	if err != nil {
		return nil, err
	}
	l := new(Log)
	return l, gob.NewDecoder(bytes.NewReader(data)).Decode(l)
}

// MergeLogs reads the logs that the drivers of one run saved. It needs all of them.
func MergeLogs(paths []string) (*Log, error) {
	all, err := MergeSomeLogs(paths)
	if err == nil && all.Plan.Shares != len(paths) {
		err = fmt.Errorf("the run had %d shares: give one log for each share of one run", all.Plan.Shares)
	}
	return all, err
}

// MergeSomeLogs is MergeLogs for a run whose other drivers were lost. Their searches count for nothing.
func MergeSomeLogs(paths []string) (*Log, error) {
	all, seen := NewLog(Plan{}), map[int]bool{}
	for i, path := range paths {
		l, err := readLog(path)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		share := l.Plan.Share
		if l.Plan.Share = 0; i == 0 {
			all.Plan = l.Plan
		}
		if all.BrokenOff = all.BrokenOff || l.BrokenOff; all.BrokenOff {
			all.Plan.Duration = max(all.Plan.Duration, l.Plan.Duration)
			l.Plan.Duration = all.Plan.Duration
		}
		if l.Plan != all.Plan || seen[share] {
			return nil, fmt.Errorf("%s is share %d/%d: give one log for each share of one run", path, share, l.Plan.Shares)
		}
		seen[share] = true
		for kind, outcomes := range l.Searches {
			all.Searches[kind] = append(all.Searches[kind], outcomes...)
		}
		for trouble, n := range l.Troubles {
			all.Troubles[trouble] += n
		}
		all.Spoiled.add(l.Spoiled, strings.Clone)
		all.Sent.Add(1, l.Sent)
		all.Writes, all.Samples = append(all.Writes, l.Writes...), append(all.Samples, l.Samples...)
		all.NodeCPU, all.DriverCPU, all.AnonMiB = all.NodeCPU+l.NodeCPU, all.DriverCPU+l.DriverCPU, append(all.AnonMiB, l.AnonMiB...)
	}
	return all, nil
}
