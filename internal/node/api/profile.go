package api

import (
	"net/http"
	"net/http/pprof"
)

// profile serves Go's profiles of the running node to its operator.
func (s *server) profile(w http.ResponseWriter, r *http.Request) error {
	if name := r.PathValue("name"); name == "profile" {
		pprof.Profile(w, r)
	} else {
		pprof.Handler(name).ServeHTTP(w, r)
	}
	return nil
}
