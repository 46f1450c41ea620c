package answer

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/transport/ask"
)

// OverdueAfter is how long after an embargo has ended a store that still hides its record stops answering the readers who may see that.
const OverdueAfter = 50 * time.Second

// readerOf returns the audience of an ask's reader. Only the archive's own machines know its tokens.
func (a *Answerer) readerOf(j *job) property.Audience {
	switch {
	case !j.Work.Token:
		return property.Public
	case j.From.Member() == a.cfg.Admission.Self():
		return property.Own
	}
	return property.Members
}

// Overdue reports whether the store hides a record that a reader should have seen for some time, or has a clock so far
// ahead that it may show one too soon.
func (a *Answerer) Overdue(reader property.Audience) bool {
	if reader != property.Own && a.cfg.DoubtsTime != nil && a.cfg.DoubtsTime() {
		return true
	}
	first, set := a.cfg.Store.Embargoes().For(reader), a.cfg.Store.Clock()
	if first == 0 && (set == 0 || reader == property.Own) {
		return false
	}
	today, patience := record.Time(a.cfg.Clock().Wall), record.Time(OverdueAfter.Microseconds())
	if a.cfg.Today != nil {
		today = a.cfg.Today()
	}
	return first != 0 && first <= today-patience || set > today+patience
}

// atHome reports whether a home lease is enough for an ask.
func (a *Answerer) atHome(from wire.MachineID, req *ask.Request) bool {
	return req.AtHome && from == a.cfg.Admission.Self().FirstMachine()
}
