package record

import (
	"errors"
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
	var flaws []flaw
	if len(p.others) > 0 || p.links.Exists() || p.assets.Exists() || isOddTime(p.datetime.Str) || isOddTime(p.start.Str) || isOddTime(p.end.Str) {
		flaws = memberFlaws(r.JSON)
	}
	if flaws == nil && p.odd {
		flaws = tokenFlaws(r.JSON)
	}
	if flaws != nil {
		return errors.New(flaws[0].why)
	}
	if p.bbox.Type != gjson.Null {
		return r.Shape.CheckBBox(p.bbox)
	}
	return nil
}
