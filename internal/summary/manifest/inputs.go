package manifest

import (
	"errors"
	"io"

	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// heapInputBytes is how much of a fold's inputs stays on the heap.
var heapInputBytes = 16 << 20

// inputs is the runs that a fold will merge.
type inputs struct {
	files   *files
	staging *staging
	runs    []entry.Run
	onHeap  int // bytes of those that were added
	mapped  []vfs.Mapping
	scratch []string // files to remove
}

// touch runs f, which reads mapped runs.
func touch(f func() error) (err error) {
	if !vfs.Touch(func() { err = f() }) {
		return entry.ErrDamaged
	}
	return err
}

// add takes a run that is staged or on the heap.
func (in *inputs) add(run entry.Run) (err error) {
	if one := in.staging.take(run); one != nil {
		in.mapped, in.scratch = append(in.mapped, one.mapped...), append(in.scratch, one.scratch...)
	} else if in.onHeap+len(run) <= heapInputBytes {
		in.onHeap += len(run)
	} else if run, err = in.write(in.newScratch(), run); err != nil {
		return err
	}
	in.runs = append(in.runs, run)
	return nil
}

// addRunOf reports whether a tier has a sound run, which it then adds.
func (in *inputs) addRunOf(t *ownTier) bool {
	run := t.run
	if t.hasRun {
		run, _ = in.open(runName(t.file)) // the store has the same records
	}
	if run != nil {
		in.runs = append(in.runs, run)
	}
	return run != nil
}

// merge returns one run of all the inputs. If the tier is to have its run, that is its file.
func (in *inputs) merge(t *ownTier) (run entry.Run, err error) {
	switch {
	case t.hasRun:
		return in.write(runName(t.file), in.runs...)
	case len(in.runs) == 1:
		return in.runs[0], nil
	case weightOf(in.runs...).bytes > int64(heapInputBytes):
		return in.write(in.newScratch(), in.runs...)
	}
	err = touch(func() (err error) {
		run, err = entry.Join(in.runs...)
		return err
	})
	return run, err
}

// writeBottom builds a bottom tier of the inputs. It keeps no run, so only the slices that are being built are ever merged.
func (in *inputs) writeBottom(t *ownTier, o tier.Options) error {
	withSlice := func(slice int, use func(entry.Run) error) error {
		part, err := in.staging.stage(func(w io.Writer) error { return entry.MergeSlice(w, slice, in.runs) })
		if err != nil {
			return err
		}
		defer in.staging.take(part).clear()
		return touch(func() error { return use(part) })
	}
	var plan *tier.Plan
	if err := withSlice(0, func(first entry.Run) (err error) { plan, err = tier.NewPlan(first, o); return err }); err != nil {
		return err
	}
	return in.files.storeTier(t, plan, nil, widthFor(t.weight), func(_, slice int) (*tier.Layer, error) {
		var sent []byte
		if err := withSlice(slice, func(part entry.Run) (err error) { sent, err = plan.Encode(slice, part); return err }); err != nil {
			return nil, err
		}
		return plan.Open(slice, sent, nil)
	})
}

func (in *inputs) newScratch() string {
	in.scratch = append(in.scratch, runName(in.files.next()))
	return in.scratch[len(in.scratch)-1]
}

// write merges some runs into a file, and maps that.
func (in *inputs) write(name string, runs ...entry.Run) (entry.Run, error) {
	return in.create(name, func(file io.Writer) error {
		if len(runs) == 1 {
			_, err := file.Write(runs[0])
			return err
		}
		if width := widthFor(weightOf(runs...)); width > 1 {
			return in.staging.merge(file, width, runs)
		}
		return entry.Merge(file, runs...)
	})
}

// create maps the run that fill writes. It does not sync: a run that a crash tore fails its checksums.
func (in *inputs) create(name string, fill func(io.Writer) error) (entry.Run, error) {
	file, err := in.files.Create(name)
	if err != nil {
		return nil, err
	}
	err = touch(func() error { return fill(file) })
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return in.open(name)
}

// open maps a run, and checks all of it.
func (in *inputs) open(name string) (run entry.Run, err error) {
	mapping, err := in.files.Map(name)
	if err != nil {
		return nil, err
	}
	in.mapped = append(in.mapped, mapping)
	vfs.PageIn(mapping.Bytes()[max(len(mapping.Bytes())-entry.SmallRun, 0):])
	err = touch(func() (err error) {
		run, err = entry.CheckRun(mapping.Bytes())
		for slice := 0; slice < entry.Slices && err == nil; slice++ {
			_, err = run.Slice(slice)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return run, nil
}

// clear lets go of the inputs. The next sweep removes any file that it could not.
func (in *inputs) clear() {
	for _, mapping := range in.mapped {
		_ = mapping.Close() // fails only for a range that is not mapped
	}
	for _, name := range in.scratch {
		_ = in.files.Remove(name)
	}
	*in = inputs{files: in.files, staging: in.staging}
}
