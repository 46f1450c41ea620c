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
	if !isStrings(p.marks) {
		return fmt.Errorf("%s must be a list of names of properties", TextProperty)
	}
	if source := p.source.Text(); !p.source.IsNull() && (source == "" || len(source) > MaxSourceSize) {
		return fmt.Errorf("%s must be a string of 1 to %d bytes", SourceProperty, MaxSourceSize)
	}
	var flaws []flaw
	if len(p.others) > 0 || p.links != "" || p.assets != "" || isOddTime(p.datetime.Text()) || isOddTime(p.start.Text()) || isOddTime(p.end.Text()) {
		flaws = memberFlaws(r.JSON)
	}
	if flaws == nil && p.odd {
		flaws = tokenFlaws(r.JSON)
	}
	if flaws != nil {
		return errors.New(flaws[0].why)
	}
	if !p.bbox.IsNull() {
		return r.Shape.CheckBBox(gjson.Parse(string(p.bbox)))
	}
	return nil
}
