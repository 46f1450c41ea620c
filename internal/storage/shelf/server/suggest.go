package server

import (
	"tidewater/internal/model/suggest"
	"tidewater/internal/storage/index"
)

// suggest replies within half of the caller's time, with what it has found by then.
func (w *worker) suggest(r *read, stop func() bool) error {
	typed, err := suggest.ParseTyped(r.Data)
	if err != nil {
		return err
	}
	enough := w.cfg.Host.Now() + r.Within/2
	found, err := index.Suggest(r.parts, typed, func() bool { return stop() || w.cfg.Host.Now() > enough })
	w.reply = found.Append(w.reply)
	return err
}
