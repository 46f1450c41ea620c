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
	if !p.isStrings(p.marks) {
		return fmt.Errorf("%s must be a list of names of properties", TextProperty)
	}
	if source := p.Text(p.source); !p.Value(p.source).IsNull() && (source == "" || len(source) > MaxSourceSize) {
		return fmt.Errorf("%s must be a string of 1 to %d bytes", SourceProperty, MaxSourceSize)
	}
	var flaws []flaw
	if !p.plainTargets || !p.hasPlainExtensions() || isOddTime(p.Text(p.datetime)) || isOddTime(p.Text(p.start)) || isOddTime(p.Text(p.end)) {
		flaws = memberFlaws(r.JSON)
	}
	if flaws == nil && (p.Odd || p.Depth > readableNesting) {
		flaws = tokenFlaws(r.JSON)
	}
	if flaws != nil {
		return errors.New(flaws[0].why)
	}
	if bbox := p.Value(p.bbox); !bbox.IsNull() {
		return r.Shape.CheckBBox(gjson.Parse(string(bbox)))
	}
	return nil
}

// hasPlainExtensions holds unless stac_extensions may have a flaw.
func (p *parser) hasPlainExtensions() bool {
	if len(p.others) == 0 {
		return true
	}
	for m := range p.Within(p.Root()) {
		if p.Name(m) == "stac_extensions" && (!p.Value(m).IsList() || !p.isStrings(m)) {
			return false
		}
	}
	return true
}
