package sender

import (
	"fmt"
	"strings"

	"tidewater/internal/model/sources"
)

// noteLeft tells of the records that the receiver holds under another source, and so has left as they are.
//
// A write of one is refused, since that source may delete it. So is a delete of one that this node sent under an
// earlier key. The rest are the receiver's own, of which this node only has or had a copy.
func (s *Sender) noteLeft(left []sources.Conflict, deletes bool) (refused []string) {
	anyKey := s.Source[:strings.LastIndex(s.Source, ":")+1]
	for _, c := range left {
		switch {
		case anyKey != "" && strings.HasPrefix(c.Source, anyKey):
			refused = append(refused, c.ID)
			s.Note(fmt.Sprintf("%q stays as it is: %s has it from this node's earlier key, as the source %s. "+
				"To take such records over, export them there, and import them with --replace --source %s", c.ID, s.receiver, c.Source, s.Source))
		case deletes:
			s.Note(fmt.Sprintf("%q is not deleted at %s, where it is not from this node", c.ID, s.receiver))
		case c.Source != "":
			refused = append(refused, c.ID)
			s.Note(fmt.Sprintf("%q was not taken: %s has an equal record from the source %q, which may delete it", c.ID, s.receiver, c.Source))
		}
	}
	return refused
}
