package importer

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// A stored record does not say that it is a copy of another archive's. So an import notes that in the state folder, for a
// forward to that archive, which must not bring back what has been deleted there. The note has an originKey for each copy.

func originsPath(archive, token string) string {
	return filepath.Join(stateDir(), fmt.Sprintf("tidewater-origins-%d-%s", os.Getuid(), sourceKey(archive, token)))
}

// originKey stands for a source's copy of the record that an archive has served under an id.
func originKey(origin, source, id string) string {
	return orderKey(origin + "\x00" + source + "\x00" + id)
}

func readOrigins(path string, visit func(key string) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for keys, key := bufio.NewReader(file), make([]byte, len(orderKey(""))); err == nil; {
		if _, err = io.ReadFull(keys, key); err == nil {
			err = visit(string(key))
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // an import may be adding to it
		return nil
	}
	return err
}

// originNote adds to the note. It is safe for concurrent use.
type originNote struct {
	mu      sync.Mutex
	file    *os.File
	earlier seen
	// err ends the noting, and not the import, since most archives never forward.
	err error
}

// add returns once the keys would survive a crash.
func (n *originNote) add(to *Uploader, keys []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(keys) > 0 && n.file == nil && n.err == nil {
		path := originsPath(to.Archive, to.Node.Token)
		n.file, n.err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		n.err = cmp.Or(n.err, readOrigins(path, func(key string) error {
			_, err := n.earlier.add(key, 1, 0)
			return err
		}))
	}
	var added []byte
	for _, key := range keys {
		if !n.earlier.has(key) {
			added = append(added, key...)
		}
	}
	if len(added) > 0 && n.err == nil {
		_, err := n.file.Write(added)
		n.err = cmp.Or(err, n.file.Sync())
	}
}

func (n *originNote) close() {
	_ = n.earlier.close() // it is read no more
	if n.file != nil {
		n.file.Close()
	}
}

// CopiedFrom is given the sources of some of the archive's records, by id. It returns the ids of those that
// this user has imported as another archive had served them.
func (u *Uploader) CopiedFrom(origin string, sourceOf map[string]string) (ids []string, _ error) {
	asked := map[string]string{}
	for id, source := range sourceOf {
		asked[originKey(origin, source, id)] = id
	}
	err := readOrigins(originsPath(u.Archive, u.Node.Token), func(key string) error {
		if id, ok := asked[key]; ok {
			ids = append(ids, id)
		}
		return nil
	})
	return ids, err
}
