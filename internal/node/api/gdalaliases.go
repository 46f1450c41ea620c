package api

import (
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/idset"
	"tidewater/internal/node/config"
)

// gdalAPIAccept is how GDAL asks for the OpenAPI document, which it reads before it acts on any condition.
const gdalAPIAccept = openAPIType + ", application/openapi+json;version=3.0, " + jsonType

const (
	aliasFile   = "gdal-aliases" // in the data folder
	aliasFormat = 1
	maxAliases  = 1 << 14
)

// aliases are the programs that have asked for that document as GDAL does, each by the hash of its machine and its User-Agent.
// They are kept on disk, because GDAL reads the document only once, and its layer can stay open while the node restarts.
type aliases struct {
	data   vfs.FS
	log    *slog.Logger
	saving sync.Mutex
	known  atomic.Pointer[[]uint64] // the oldest first
}

func openAliases(nodeDir string, log *slog.Logger) *aliases {
	a := &aliases{data: vfs.OS(filepath.Join(nodeDir, config.DataDir)), log: log}
	var known []uint64
	if err := vfs.LoadCBOR(a.data, aliasFile, aliasFormat, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("programs that use GDAL under their own name must open their layers again", "err", err)
	}
	a.known.Store(&known)
	return a
}

func aliasOf(r *http.Request) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // without one the name alone counts
	return idset.Hash(host + " " + r.UserAgent())
}

// note takes a request for the OpenAPI document. QGIS has a client of its own that asks in the same way, and needs its ids in place.
func (a *aliases) note(r *http.Request) {
	if r.Header.Get("Accept") != gdalAPIAccept || namesQGIS(r) || namesGDAL(r) {
		return
	}
	a.saving.Lock()
	defer a.saving.Unlock()
	if a.has(r) {
		return
	}
	known := *a.known.Load()
	known = slices.Concat(known[max(0, len(known)+1-maxAliases):], []uint64{aliasOf(r)})
	a.known.Store(&known)
	if err := vfs.SaveCBOR(a.data, aliasFile, aliasFormat, known); err != nil { // a full disk stops no search
		a.log.Warn("after a restart, a program that uses GDAL under its own name must open its layers again", "err", err)
	}
}

func (a *aliases) has(r *http.Request) bool { return slices.Contains(*a.known.Load(), aliasOf(r)) }
