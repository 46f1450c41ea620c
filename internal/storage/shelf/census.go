package shelf

import (
	"slices"
	"time"

	"tidewater/internal/storage/shelf/layout"
)

// SurveyWithin is how long a shelf may take to say what it has, before it counts as down.
const SurveyWithin = 5 * time.Second

// Access says how a command reaches an archive's shelves.
type Access struct {
	Host Host
	// Wanted returns the shelves that the archive is to have, given those that it had.
	Wanted func(layout.Setup) (layout.Setup, error)
}

// Census is what some shelves have, for a command that runs beside the node.
type Census struct {
	// Holders has the numbers of the shelves with a copy of each file, and Damaged those that know theirs to be damaged.
	Holders, Damaged map[layout.Digest][]int
	// Problems has, by shelf, why it has not answered.
	Problems []error
	// Lacking is the segments that a running leader needs, and of which no shelf has a sound copy.
	Lacking map[layout.Name]bool
	Led     bool // some shelf has told of such a leader
	// Loss is the highest of any Inventory.
	Loss uint64
}

// TakeCensus asks each shelf in turn, but for those that are retired.
func TakeCensus(host Host, shelves []layout.Shelf, stop func() bool) Census {
	census, client := Census{map[layout.Digest][]int{}, map[layout.Digest][]int{}, make([]error, len(shelves)), map[layout.Name]bool{}, false, 0}, NewClient(host)
	for at := range shelves {
		var v Inventory
		if census.Problems[at] = ErrUnreachable; shelves[at].Service != layout.Retired {
			v, census.Problems[at] = client.Survey(&shelves[at], &Request{Op: OpSurvey, Within: SurveyWithin}, stop)
		}
		census.Loss = max(census.Loss, v.Loss)
		for _, name := range v.Wanted {
			census.Lacking[name], census.Led = true, true
		}
		for _, held := range v.Files {
			if !held.Damaged {
				census.Holders[held.Digest] = append(census.Holders[held.Digest], at)
			} else {
				census.Damaged[held.Digest] = append(census.Damaged[held.Digest], at)
			}
		}
	}
	for digest := range census.Holders {
		delete(census.Lacking, digest.Name())
	}
	return census
}

// Listers returns the shelves that have a file, sound or not, or nil.
func (c Census) Listers(file layout.Digest) []int {
	return slices.Concat(c.Holders[file], c.Damaged[file])
}

// Silence returns the problem of the first of the shelves that is active and has not answered.
func (c Census) Silence(shelves []layout.Shelf) error {
	for at, err := range c.Problems {
		if err != nil && shelves[at].Service == layout.Active {
			return err
		}
	}
	return nil
}
