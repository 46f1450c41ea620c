package answer

import (
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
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

// Overdue reports whether the store hides a record that a reader should have seen for some time.
func (a *Answerer) Overdue(reader property.Audience) bool {
	first := a.cfg.Store.Embargoes().For(reader)
	return first != 0 && first <= record.Time(a.cfg.Clock().Add(-OverdueAfter).Wall)
}
