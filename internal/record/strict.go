package record

import (
	"fmt"

	"github.com/tidwall/gjson"
)

// checkNew holds the rules that only new writes must meet.
func (p *parser) checkNew(r *Record) error {
	if p.repeated != "" {
		return fmt.Errorf("member %q appears twice", p.repeated)
	}
	if _, ok := appendStrings(nil, p.marks); !ok {
		return fmt.Errorf("%s must be a list of names of properties", TextProperty)
	}
	if p.source.Type != gjson.Null && (p.source.Str == "" || len(p.source.Str) > MaxSourceSize) {
		return fmt.Errorf("%s must be a string of 1 to %d bytes", SourceProperty, MaxSourceSize)
	}
	if p.bbox.Type != gjson.Null {
		return r.Shape.CheckBBox(p.bbox)
	}
	return nil
}
