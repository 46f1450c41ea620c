package command

import (
	"fmt"

	"tidewater/internal/model/sources"
)

// followedMatches are the matches of a delete that the node's next read of their source would bring back.
type followedMatches struct {
	count int
	first sources.Listed
}

func (m *followedMatches) add(held sources.Listed) {
	if held.FollowedFrom == "" {
		return
	}
	if m.count++; m.count == 1 {
		m.first = held
	}
}

func (m *followedMatches) refusal() error {
	return printableError{fmt.Errorf("nothing was deleted: %s would return at the next read, such as %.200q of the followed source %.80q. "+
		"Remove the rows there, and that read deletes their records; a restart of the node reads at once. Or take the [[source]] out of its settings, restart it, and delete again. "+
		"Meanwhile a PATCH of tidewater:visibility to own hides a record", counted(m.count, "record"), m.first.ID, m.first.FollowedFrom)}
}
