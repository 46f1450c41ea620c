package datafile

import (
	"context"
	"slices"

	"tidewater/internal/files/dates"
	"tidewater/internal/model/record"
)

// readIn is read for a row that lies in one turn of the hour that repeats when clocks are put back.
func (t *timeLayout) readIn(turn dates.Turn, columns fields) (rowTimes, error) {
	in := *t
	in.starts.Turn, in.ends.Turn = turn, turn
	return in.read(columns)
}

// twice is when a row starts in each turn.
type twice struct {
	line          int
	first, second record.Time
}

func (r twice) repeats() bool { return r.first != r.second }

// findTurns returns the turn of each line for which the order of a table's rows shows it.
func (im *File) findTurns(ctx context.Context) map[int]dates.Turn {
	if _, isTable := im.format.(*table); !isTable { // the rows of a query have no order
		return nil
	}
	var (
		runs        [][]twice // rows in a repeated hour, with the one before and the one after
		last        twice
		rise, falls int
		it          item
	)
	p := im.newPass()
	for r := range p.rows(im.format) {
		if ctx.Err() != nil {
			return nil
		}
		ok := it.read(&r, im.format) == nil
		start := func(turn dates.Turn) record.Time {
			times, _ := im.layout.times.readIn(turn, it.columns) // a bad row has no time to parse
			t, err := record.ParseTime(times.values[0])
			ok = ok && err == nil
			return t
		}
		now := twice{r.Line, start(dates.FirstTurn), start(dates.SecondTurn)}
		switch {
		case !ok:
			continue
		case last.repeats():
			runs[len(runs)-1] = append(runs[len(runs)-1], now)
		case now.repeats():
			runs = append(runs, slices.DeleteFunc([]twice{last, now}, func(r twice) bool { return r.line == 0 }))
		case last.line > 0 && now.first > last.first:
			rise++
		case last.line > 0 && now.first < last.first:
			falls++
		}
		last = now
	}
	if p.err != nil || min(rise, falls)*10 > max(rise, falls) { // a few steps back lead from one station to the next
		return nil
	}
	turns := map[int]dates.Turn{}
	for _, run := range runs {
		if falls > rise {
			slices.Reverse(run)
		}
		if back := stepBack(run); back > 0 {
			for i, r := range run {
				if turns[r.line] = dates.FirstTurn; i >= back {
					turns[r.line] = dates.SecondTurn
				}
			}
		}
	}
	return turns
}

// stepBack returns the one place in a run at which the clock was put back, or 0.
func stepBack(run []twice) (at int) {
	for i := 1; i < len(run); i++ {
		before, now := run[i-1], run[i]
		shift := now.second - now.first
		// Hourly rows show the same time twice, and no step back.
		hourly := len(run) == 4 && i == 2 && before.first == now.first && run[0].first == now.first-shift && run[3].first == now.second+shift
		if now.first < before.first || hourly {
			if at > 0 || !before.repeats() || now.second <= before.first {
				return 0
			}
			at = i
		}
	}
	return at
}
