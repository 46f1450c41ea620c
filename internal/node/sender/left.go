package sender

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/sources"
)

// noteLeft tells of the records that the receiver holds under another source, and so has left as they are.
//
// A write of one is refused, since that source may delete it. So is a delete of one that this node sent under an
// earlier key. Any number of nodes may have this one's name, so a delete is not kept for a key that the folder does not know:
// it would take effect if those records were ever handed over. The rest are the receiver's own, of which this node only has or had a copy.
func (s *Sender) noteLeft(left []sources.Conflict, req sources.Forward) (refused []string) {
	deletes := len(req.Deleted) > 0
	anyKey := s.Source[:strings.LastIndex(s.Source, ":")+1]
	for _, c := range left {
		switch namesake := anyKey != "" && strings.HasPrefix(c.Source, anyKey); {
		case slices.Contains(s.state.Sources, c.Source):
			refused = append(refused, c.ID)
			s.Note(fmt.Sprintf("%q stays as it is: %s has it from this node's earlier key, as the source %s. "+
				"To take such records over, export them there, and import them with --replace --source %s", c.ID, s.receiver, c.Source, s.Source))
		case deletes && req.DryRun: // it is told of when it is sent
		case deletes && namesake:
			s.GivenUp++
			s.Note(fmt.Sprintf("%q is not deleted at %s, where it is from %s. That is another node of this name, or this one's earlier key: if so, delete it there", c.ID, s.receiver, c.Source))
		case namesake:
			refused = append(refused, c.ID)
			s.Note(fmt.Sprintf("%q was not taken: %s has an equal record from %s. That is another node of this name, or this one's earlier key. "+
				"Only if no node has that key any more, export its records there, and import them with --replace --source %s", c.ID, s.receiver, c.Source, s.Source))
		case deletes:
			s.Note(fmt.Sprintf("%q is not deleted at %s, where it is not from this node", c.ID, s.receiver))
		case c.Source != "":
			refused = append(refused, c.ID)
			s.Note(fmt.Sprintf("%q was not taken: %s has an equal record from the source %q, which may delete it", c.ID, s.receiver, c.Source))
		}
	}
	return refused
}
