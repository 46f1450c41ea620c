// Package web holds the map page. Its sources are in ui, and `npm run build`
// there writes the assets that are embedded here.
package web

import (
	"cmp"
	"compress/gzip"
	"embed"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
)

// assets are stored compressed and streamed from the program's own pages, so
// they cost a node no heap and no time at start.
//
//go:embed assets
var assets embed.FS

// policy lets the page run only its own files, and talk only to its own node.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Serve sends one of the page's files, or the page itself for an empty name.
// If there is no such file it writes nothing and returns fs.ErrNotExist.
func Serve(w http.ResponseWriter, r *http.Request, name string) error {
	name = cmp.Or(name, "index.html")
	file, err := assets.Open("assets/" + name + ".gz")
	if err != nil {
		return err
	}
	defer file.Close()
	tag, err := entityTag(file.(io.ReadSeeker)) // as embed documents
	if err != nil {
		return err
	}
	body, h := io.Reader(file), w.Header()
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		h.Set("Content-Encoding", "gzip")
	} else if body, err = gzip.NewReader(file); err != nil {
		return err
	}
	h.Set("Content-Type", contentType(name))
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cache-Control", "no-cache") // checked at each use, so an upgrade shows at once
	h.Set("Vary", "Accept-Encoding")
	h.Set("ETag", tag)
	if r.Header.Get("If-None-Match") == tag {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	_, _ = io.Copy(w, body) // a client that has left cannot be told
	return nil
}

// entityTag reads the checksum and length that end a gzip file, and rewinds it.
func entityTag(file io.ReadSeeker) (string, error) {
	var trailer [8]byte
	_, errEnd := file.Seek(-int64(len(trailer)), io.SeekEnd)
	_, errRead := io.ReadFull(file, trailer[:])
	_, errStart := file.Seek(0, io.SeekStart)
	return fmt.Sprintf(`W/"%x"`, trailer), cmp.Or(errEnd, errRead, errStart)
}

// contentType does not ask package mime, which loads the system's whole table
// and takes its word, even where it calls a script plain text.
func contentType(name string) string {
	switch path.Ext(name) {
	case ".html":
		return "text/html; charset=utf-8"
	case ".js":
		return "text/javascript; charset=utf-8"
	case ".css":
		return "text/css; charset=utf-8"
	case ".json":
		return "application/json"
	case ".svg":
		return "image/svg+xml"
	}
	return "text/plain; charset=utf-8"
}
