package api

import (
	"net/http"

	"tidewater/internal/model/sources"
	"tidewater/internal/storage/store"
)

// noteSetting keeps a source's setting apart from its records, all of which may go. It follows each change of that
// setting, and precedes each forward. The setting is that of the records, or a given one if that is stricter.
func (s *server) noteSetting(r *http.Request, source string, given sources.Access) error {
	ops, err := s.choose(func(snap *store.Snapshot) ([]store.Op, error) {
		noted := snap.LastSetting(source)
		setting := sourceSetting{snap: snap, source: source}
		if is := setting.Remembered().Stricter(given).Parsed(); setting.err == nil && is != noted.Parsed() {
			return []store.Op{store.SettingOp(source, is)}, nil
		}
		return nil, setting.err
	})
	if err == nil && len(ops) > 0 {
		err = s.note(r.Context(), ops)
	}
	if err != nil {
		return s.refusal(r, err)
	}
	return nil
}
