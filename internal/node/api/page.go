package api

import (
	"errors"
	"io/fs"
	"net/http"
	"strings"

	"tidewater/internal/node/web"
)

func (s *server) mapPage(w http.ResponseWriter, r *http.Request) error {
	err := web.Serve(w, r, r.PathValue("file"))
	if errors.Is(err, fs.ErrNotExist) {
		return problemf(http.StatusNotFound, "the map has no file %.200q; it is at /map/", r.PathValue("file"))
	}
	return err
}

func toMapPage(w http.ResponseWriter, r *http.Request) error {
	base, _ := r.Context().Value(baseKey{}).(string) // without the setting, a path is safer than the Host that a proxy sent
	http.Redirect(w, r, base+"/map/", http.StatusFound)
	return nil
}

// wantsPage tells a browser from a STAC client. With f=json it is one too.
func wantsPage(r *http.Request) bool {
	accept := r.Header.Get("Accept")
	return strings.HasPrefix(accept, "text/html") && !strings.Contains(accept, "json") && r.URL.Query().Get("f") != "json"
}
