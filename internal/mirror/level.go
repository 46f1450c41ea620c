package mirror

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// side is a data folder, here or across the link.
type side interface {
	// read returns up to chunkSize bytes from at's name and offset.
	read(at Chunk) ([]byte, error)
	// stage stores the next chunk of a file beside the file itself.
	stage(Chunk) error
	swap(Swap) error
}

// level makes the files of to, which are has, equal to those of from, which are
// want. It returns how many bytes it copied. A repair keeps the files that it replaces.
func level(from, to side, want, has map[string]Digest, repair bool) (copied int64, err error) {
	swap := Swap{Staged: map[string]Digest{}}
	if repair {
		swap.Aside = time.Now().UTC().Format("20060102T150405.000Z")
	}
	for _, name := range slices.Sorted(maps.Keys(has)) {
		if _, wanted := want[name]; !wanted {
			swap.Remove = append(swap.Remove, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		digest := want[name]
		if has[name] == digest {
			continue
		}
		for c := (Chunk{Name: name}); c.Offset == 0 || c.Offset < digest.Size; c.Offset += chunkSize {
			if c.Data, err = from.read(Chunk{Name: name, Offset: c.Offset}); err == nil {
				err = to.stage(c)
			}
			if err != nil {
				return 0, fmt.Errorf("copy %s: %w", name, err)
			}
		}
		swap.Staged[name] = digest
		copied += digest.Size
	}
	if len(swap.Staged)+len(swap.Remove) == 0 {
		return 0, nil
	}
	return copied, to.swap(swap)
}
