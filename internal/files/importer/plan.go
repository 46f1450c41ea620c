package importer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/idtable"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// idsPerSearch keeps a list of the longest ids within the 1 MiB that a search allows.
const idsPerSearch = 1000

// plan compares a whole file with its source, before anything is written.
type plan struct {
	*datafile.File
	to   *Uploader
	load *Load

	// stored has the ids that the source had before the file was read, and held is their number.
	stored idtable.Table
	held   int
	// examples are ids from all over the source, and sharedExamples from all over those that the file has too.
	examples, sharedExamples []string
	// lacking are the ids of the source's records that no row stands for.
	lacking []string
	// renamed gives the stored id of each row that the archive holds under another.
	renamed map[string]string

	// namesakes is set if what the source holds decides between rows of one id.
	namesakes *namesakes
	order     *rowOrder
	part      partNote
	// saved has what the load deletes and replaces, but for what a followed source replaces.
	saved, replaced backup
	// isFirst says that the source had no records, and inherited is the setting that it takes from its former name.
	isFirst   bool
	inherited sources.Access
	// putOff says that the file has not been compared, since most first loads never need that.
	putOff bool
	guarding
	// emptied has the answers of wasEmptied, by source.
	emptied  sync.Map
	unloaded datafile.Wishes
	// overtaken is set once the node may have taken a later import of the source.
	overtaken atomic.Pointer[error]
	// overlapped says that another import of the source, perhaps an earlier one, wrote while the file was read.
	overlapped bool
	findings
}

// findings are what a plan has learnt from reading the file.
type findings struct {
	// rows has read the file once, and written nothing.
	rows *datafile.Collector
	// shared counts the rows whose id the source has. Of the others, strangers counts those whose id was not given to them.
	shared, strangers int
	// derived has the hashes of the derived ids in order, and storedDerived those of them that the source has.
	derived, storedDerived []uint64
	// compared has the first rows whose id the source has.
	compared map[string]gjson.Result
	// hashesAreGiven is set if such a row has an id of its own that looks derived.
	hashesAreGiven bool
	// idSum is that of the hashes of all the ids.
	idSum uint64
	// span holds the times of the strangers with a derived id, if there are any.
	span   *record.Span
	traits traits
	// settled is as for traits.add.
	settled map[rawjson.Value]bool
	// unmatched is the line of the first bad row that may have a twin, or 0.
	unmatched int
	// last is the file's last row, and unended are those of pages that may be cut within them.
	last    lastRow
	unended []lastRow
	// cutLines says why some of these are not to be loaded, since each may be only the start of a row. Cut is one such reason.
	cutLines map[int]error
	cut      error
}

func newFindings() findings {
	return findings{traits: traits{}, settled: map[rawjson.Value]bool{}, compared: map[string]gjson.Result{}}
}

func newPlan(im *datafile.File, to *Uploader, l *Load) *plan {
	im.LoadsInto, im.Vouched = l.Source, l.Whole && im.Fetched.Pages > 0
	p := &plan{File: im, to: to, load: l, order: newRowOrder(to.Node.URL, l.Source, im.Fetched.PageOf)}
	p.saved.prefix, p.replaced.prefix = backupPrefix+to.Archive, replacedPrefix+sourceKey(to.Archive, l.Source)
	return p
}

func (p *plan) close() {
	p.saved.close()
	p.replaced.close()
	_ = p.stored.Close() // nothing is left to lose
	p.order.close()
	if p.rows != nil {
		_ = p.rows.Close()
	}
	if p.namesakes != nil {
		_ = p.namesakes.keys.Close()
	}
}

// makeIfNeeded spares a part whose rows all have ids the comparison, unless one may be unfinished.
func (p *plan) makeIfNeeded(ctx context.Context) error {
	if l := p.load; l.Sync || !p.IsSavedCopy && (!l.isPart() || !p.IDNamed || p.MayHaveCollections || p.mayBeUnfinished()) {
		return p.make(ctx)
	} else if l.Edits {
		return nil
	}
	has, err := p.to.hasAny(ctx, client.Selection{Source: p.load.Source})
	p.isFirst = !has
	return err
}

// mayBeDerived holds for a stored id that looks derived, unless the file's own ids look so too.
func (p *plan) mayBeDerived(id string) bool {
	return (!p.hashesAreGiven || len(p.derived) > 0) && isDerived(id, p.IDPrefix)
}

func (p *plan) own() client.Selection { return client.Selection{Source: p.load.Source, IDsOnly: true} }

// make lists the source first, so that a record which is added while the file is read is not taken for one that it lacks.
func (p *plan) make(ctx context.Context) (err error) {
	var errStored error
	err = p.to.List(ctx, p.own(), func(held sources.Listed) {
		_, err := p.stored.Add(held.ID, 1, 0)
		p.held, errStored = p.held+1, cmp.Or(errStored, err)
	})
	if err = cmp.Or(err, errStored); err != nil {
		return err
	}
	// At a first load no record can be missing, and a row with an id of its own has no twin.
	if p.isFirst = p.held == 0; p.isFirst && !p.load.Sync && !p.mayBeUnfinished() && (p.IDNamed || !p.load.Edits) {
		p.putOff = !p.IDNamed
		return nil
	}
	return p.compareWhole(ctx)
}

// compareIfPutOff is for a first load that turns out to need the comparison after all.
func (p *plan) compareIfPutOff(ctx context.Context) error {
	if !p.putOff {
		return nil
	}
	p.putOff = false
	if err := p.compareWhole(ctx); err != nil {
		return err
	}
	return p.notePart()
}

// watchIDs has a collector make a comparison that was put off, before it takes a row that may have a twin or is to be noted.
func (p *plan) watchIDs(ctx context.Context, c *datafile.Collector) error {
	if !p.putOff {
		return nil
	}
	mayHaveTwins, err := p.to.hasAny(ctx, client.Selection{All: true})
	c.Chosen = func(f *datafile.Feature) error {
		if !p.putOff || !f.Derived && !mayHaveTwins {
			return nil
		}
		err := p.compareIfPutOff(ctx)
		if c.Renamed = p.renamed; err == nil && !p.load.DryRun && !p.IsSavedCopy {
			p.savePart()
		}
		return err
	}
	return err
}

// compareWhole reads the whole file, once the source has been listed.
func (p *plan) compareWhole(ctx context.Context) (err error) {
	if err = p.readRows(ctx); err != nil {
		return err
	}
	if p.held > 0 {
		listed, shared := 0, 0
		err = p.to.List(ctx, p.own(), func(held sources.Listed) {
			if !p.stored.Has(held.ID) {
				return
			}
			if listed++; listed%(p.held/idsPerSearch+1) == 0 {
				p.examples = append(p.examples, held.ID)
			}
			if !p.rows.StandsFor(held.ID) {
				p.lacking = append(p.lacking, held.ID)
			} else if shared++; shared%(p.shared/idsPerSearch+1) == 0 {
				p.sharedExamples = append(p.sharedExamples, held.ID)
			}
		})
	}
	if err != nil || p.strangers == 0 {
		return err
	}
	return p.findTwins(ctx)
}

// readRows reads the file once, and again if that shows rows whose ids must not go by their order.
func (p *plan) readRows(ctx context.Context) (err error) {
	n := &namesakes{stored: &p.stored, prefix: p.IDPrefix, contests: map[string]*contest{}}
	if p.IsTable {
		n.idAt = max(slices.Index(p.Columns, p.IDColumn), 0)
	}
	p.findings = newFindings()
	p.rows, err = p.read(ctx, func(r *datafile.Row, f *datafile.Feature) {
		if p.note(r, f); p.held > 0 && p.MayHaveCollections {
			n.note(r, f)
		}
	})
	if err = cmp.Or(err, n.err); err == nil {
		err = p.settleContests(ctx, n)
	}
	if err != nil || !n.anyQualified && len(n.contests) == 0 {
		return cmp.Or(err, n.keys.Close())
	}
	_ = p.rows.Close() // it is read no more
	p.namesakes, p.findings = n, newFindings()
	p.rows, err = p.read(ctx, p.note)
	return err
}

// read shows every row to visit, with the id that the file gives it.
func (p *plan) read(ctx context.Context, visit func(*datafile.Row, *datafile.Feature)) (*datafile.Collector, error) {
	c := p.NewCollector(p.load.Source, datafile.Output{Writers: 1, Reject: func(datafile.BadRow) {}, Progress: p.Scanning()})
	c.Yields, c.Visit = p.namesakes.mustYield, visit
	return c, p.Collect(ctx, c, func(context.Context, *datafile.Batch) error { return nil })
}

func (p *plan) note(r *datafile.Row, f *datafile.Feature) {
	p.idSum += xxh3.HashString(f.ID)
	if p.last = (lastRow{*r, *f}); r.Cells != nil && !p.load.Whole && p.Fetched.Unended(max(r.Line, r.LastLine)) {
		p.unended = append(p.unended, p.last)
	}
	if f.Err != nil {
		if !p.stored.Has(f.ID) && p.unmatched == 0 {
			p.unmatched = r.Line
		}
		return
	}
	if f.Derived {
		hash := xxh3.HashString(f.ID)
		if p.derived = append(p.derived, hash); p.load.Append && p.stored.Has(f.ID) {
			p.storedDerived = append(p.storedDerived, hash)
		}
	}
	if p.held > 0 && (r.Cells == nil || r.Line <= datafile.FirstLines) { // a table's header shows the rest
		p.traits.add(f.Parsed(), p.IDPrefix, true, p.settled)
	}
	switch {
	case p.stored.Has(f.ID):
		if p.shared++; len(p.compared) < comparedRows {
			p.compared[f.ID] = f.Parsed()
			p.hashesAreGiven = p.hashesAreGiven || !f.Derived && isDerived(f.ID, p.IDPrefix)
		}
	case f.Derived:
		span := datafile.SpanOf(f.Parsed())
		if p.strangers++; p.span != nil {
			span = span.Union(*p.span)
		}
		p.span = &span
	case f.Guessed:
		p.strangers++
	}
}

// fetch visits the whole records with some ids, in parts.
func (u *Uploader) fetch(ctx context.Context, s client.Selection, ids []string, visit func(part []sources.Listed)) error {
	for s.Search.IDs = range slices.Chunk(ids, idsPerSearch) {
		var part []sources.Listed
		err := u.List(ctx, s, func(held sources.Listed) {
			if slices.Contains(s.Search.IDs, held.ID) { // a search takes a blank id for no condition
				part = append(part, held)
			}
		})
		if err != nil {
			return err
		}
		visit(part)
	}
	return nil
}
