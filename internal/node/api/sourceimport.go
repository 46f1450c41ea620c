package api

import (
	"cmp"
	"net/http"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// importLines writes records that name their source, one a line, and leaves out those that would
// change a record of another source or of none. The rest are written all or nothing.
func (s *server) importLines(w http.ResponseWriter, r *http.Request) error {
	p := params(r.URL.Query())
	replace, errReplace := p.flag("replace")
	dryRun, errDryRun := p.flag("dry_run")
	keep, errKeep := p.flag("keep")
	keepAll, errKeepAll := p.flag("keep_all")
	restores, errRestores := p.flag("restores")
	unguarded, errUnguarded := p.flag("unguarded")
	if err := cmp.Or(errReplace, errDryRun, errKeep, errKeepAll, errRestores, errUnguarded); err != nil {
		return err
	}
	access := sources.Access{Visibility: p.first(visibilityParam), Embargo: p.first(embargoParam)}
	if err := access.Check(visibilityParam, embargoParam); err != nil {
		return badRequest("%v; nothing was written", err)
	}
	since, err := parseMoment(p.first(sinceParam))
	if err != nil {
		return err
	}
	rows, err := s.readLines(r.Body)
	if err == nil {
		err = checkImport(rows)
	}
	if err != nil {
		return err
	}
	var result sources.Imported
	plan := func(snap *store.Snapshot) (ops []store.Op, err error) {
		if err := s.keepThumbnails(snap, rows); err != nil {
			return nil, err
		}
		var rival *sources.Rival
		if len(rows) > 0 {
			if rival, err = s.rivalOf(snap, rows, since); err != nil {
				return nil, err
			} else if !dryRun {
				s.imported.note(rows[0].Record.Source(), since)
			}
		}
		var held map[string]bool
		overtaken := rival != nil
		if err = restrict(snap, rows, access, restores); err == nil && len(rows) > 0 {
			held, err = s.holdBack(snap, rows, unguarded && !overtaken, sources.Write.HeldBack)
		}
		if err == nil {
			ops, result, err = planImport(snap, rows, sources.Intent{Replace: replace, Keep: keep || overtaken, KeepAll: keepAll || overtaken, Rival: rival, Unsaved: s.unsaved(r)})
			result.Overtaken, result.HeldBack = overtaken, countHeld(ops, held)
		}
		if err == nil && result.HeldBack > 0 && !dryRun && s.isOldCommand(r, rows[0].Record.Source()) {
			return nil, errWouldHoldBack
		}
		if err == nil && !dryRun {
			err = s.markUnedited(snap, ops)
		}
		return ops, err
	}
	if !dryRun {
		err = s.commitChosen(w, r, rows, plan)
	} else if _, err = s.choose(plan); err == nil {
		err = s.awaitSafe(w, r)
	}
	noted := map[string]bool{}
	for i := 0; i < len(rows) && err == nil && !dryRun && access != (sources.Access{}); i++ {
		if source := rows[i].Record.Source(); !noted[source] {
			noted[source], err = true, s.noteSetting(r, source, sources.Access{})
		}
	}
	if err != nil {
		return err
	}
	if dryRun || result.Overtaken {
		now := s.imported.now(s.epoch())
		result.Reign, result.Moment = now.reign, now.String()
	}
	if dryRun && len(rows) > 0 {
		result.IdleMS = s.imported.idle(rows[0].Record.Source())
	}
	return s.sendLargeJSON(w, r, result)
}

var errWouldHoldBack = problemf(http.StatusConflict, "new rows of this source would be held back, which the command of 0.5.0 neither says nor can undo. "+
	"Run the import again with the command of this node's release; a program of your own sends unguarded=false. Nothing of this request was written")

// isOldCommand holds for a request of the command of 0.5.0. Every command names replace and dry_run even if they are
// false. The later ones first ask whether their source holds back new rows.
func (s *server) isOldCommand(r *http.Request, source string) bool {
	p := r.URL.Query()
	return p.Has("replace") && p.Has("dry_run") && !p.Has("unguarded") && !s.imported.wasAsked(source)
}

// rivalOf returns nil unless an import that began at a moment is overtaken.
func (s *server) rivalOf(snap *store.Snapshot, rows []store.Op, since moment) (rival *sources.Rival, err error) {
	if source := rows[0].Record.Source(); s.imported.overtook(source, since, s.epoch()) {
		setting := sourceSetting{snap: snap, source: source}
		rival = &sources.Rival{IsSync: s.imported.resynced(source, since, s.epoch()), Setting: setting.Remembered()}
		ids := make([]string, len(rows))
		for i, row := range rows {
			ids[i] = row.ID
		}
		rival.Gone, err = s.node.LastAudiences(ids)
		if err = cmp.Or(setting.err, err); err != nil {
			err = notAcknowledged(err)
		}
	}
	return rival, err
}

func checkImport(rows []store.Op) error {
	ids := make(map[string]bool, len(rows))
	for _, row := range rows {
		switch {
		case row.Record == nil || row.Record.Source() == "":
			return badRequest("%.200q is not a record with the property %s; nothing was written", row.ID, record.SourceProperty)
		case ids[row.ID]:
			return badRequest("two records have the id %.200q; nothing was written", row.ID)
		}
		ids[row.ID] = true
	}
	return nil
}

func planImport(snap *store.Snapshot, rows []store.Op, intent sources.Intent) (ops []store.Op, result sources.Imported, err error) {
	verdicts, heldBy := make([]sources.Verdict, len(rows)), map[int]string{}
	err = snap.GetAll(rows, func(i int, stored []byte) {
		if verdicts[i] = sources.Judge(stored, rows[i].Record, intent); verdicts[i] == sources.Barred || verdicts[i] == sources.Foreign {
			heldBy[i] = sources.Of(stored)
		}
	})
	if err != nil {
		return nil, result, err
	}
	result.Conflicts, result.Kept = []sources.Conflict{}, []string{}
	for i, row := range rows {
		if verdicts[i] == sources.Added && intent.Rival.Bars(row.Record) {
			verdicts[i] = sources.Kept
		}
		switch verdicts[i] {
		case sources.Added:
			result.Added++
		case sources.Replaced:
			result.Replaced++
		case sources.Adopted:
			result.Unchanged, result.Adopted = result.Unchanged+1, result.Adopted+1
		case sources.Unchanged:
			result.Unchanged++
			continue
		case sources.Foreign:
			result.Unchanged, result.Foreign = result.Unchanged+1, result.Foreign+1
			result.Left = append(result.Left, sources.Conflict{ID: row.ID, Source: heldBy[i]})
			continue
		case sources.Kept:
			result.Kept = append(result.Kept, row.ID)
			continue
		case sources.Barred:
			result.Conflicts = append(result.Conflicts, sources.Conflict{ID: row.ID, Source: heldBy[i]})
			continue
		}
		ops = append(ops, row)
	}
	return ops, result, nil
}
