package importer

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"tidewater/internal/files/idtable"
)

// A stored record does not say that it is a copy of another archive's. So an import notes that in the state folder, for a
// forward to that archive, which must not bring back what has been deleted there. The note has an originKey for each copy.
// A forward adds one when its own delete removes a record there, and another when it sends that record again.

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
	earlier idtable.Table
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
			_, err := n.earlier.Add(key, 1, 0)
			return err
		}))
	}
	var added []byte
	for _, key := range keys {
		if !n.earlier.Has(key) {
			added = append(added, key...)
		}
	}
	if len(added) > 0 && n.err == nil {
		_, err := n.file.Write(added)
		n.err = cmp.Or(err, n.file.Sync())
	}
}

func (n *originNote) close() {
	_ = n.earlier.Close() // it is read no more
	if n.file != nil {
		n.file.Close()
	}
}

// Origins is the sender.Origins of an archive, as far as this user's imports have noted them.
type Origins struct{ path string }

// OriginsOf takes the archive's write token.
func OriginsOf(archive, token string) Origins { return Origins{originsPath(archive, token)} }

// These stand for the source in the keys that a forward adds. No source has such a byte.
const deletedByForward, sentByForward = "\xfe", "\xff"

// Any reports whether there may be a note.
func (o Origins) Any() bool {
	_, err := os.Stat(o.path)
	return !errors.Is(err, fs.ErrNotExist)
}

// CopiedFrom is given the sources of some of the archive's records, by id. It returns the ids of those that
// were imported as another archive had served them, but for those that a forward has deleted there.
func (o Origins) CopiedFrom(origin string, sourceOf map[string]string) (ids []string, _ error) {
	asked := map[string]string{}
	for id, source := range sourceOf {
		asked[originKey(origin, source, id)] = id
	}
	err := readOrigins(o.path, func(key string) error {
		if id, ok := asked[key]; ok {
			ids = append(ids, id)
		}
		return nil
	})
	deleted, errDeleted := o.deletedAmong(origin, ids)
	return slices.DeleteFunc(ids, func(id string) bool { return deleted[id] }), cmp.Or(err, errDeleted)
}

// deletedAmong says of some ids whether a forward has deleted their records at an archive, and not sent them since.
func (o Origins) deletedAmong(origin string, ids []string) (map[string]bool, error) {
	deleted, deletes, sends := map[string]bool{}, map[string]string{}, map[string]string{}
	if len(ids) == 0 {
		return deleted, nil
	}
	for _, id := range ids {
		deletes[originKey(origin, deletedByForward, id)], sends[originKey(origin, sentByForward, id)] = id, id
	}
	return deleted, readOrigins(o.path, func(key string) error {
		if id, ok := deletes[key]; ok {
			deleted[id] = true
		} else if id, ok := sends[key]; ok {
			delete(deleted, id)
		}
		return nil
	})
}

// Deleted notes that a forward has removed some records from an archive.
func (o Origins) Deleted(origin string, ids []string) error {
	return o.add(origin, deletedByForward, ids)
}

// Sent cancels that.
func (o Origins) Sent(origin string, ids []string) error {
	deleted, err := o.deletedAmong(origin, ids)
	return cmp.Or(err, o.add(origin, sentByForward, slices.Collect(maps.Keys(deleted))))
}

func (o Origins) add(origin, event string, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	var keys []byte
	for _, id := range ids {
		keys = append(keys, originKey(origin, event, id)...)
	}
	file, err := os.OpenFile(o.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(keys)
	return errors.Join(err, file.Sync(), file.Close())
}
