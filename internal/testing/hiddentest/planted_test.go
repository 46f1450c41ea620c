package hiddentest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/storage/index"
	"tidewater/internal/testing/clustertest"
)

// Each of these words is only in the ids, the text and the names of properties of some records.
const (
	alwaysHidden = "qzperegrine"
	laterHidden  = "qzeagle"
	deleted      = "qzwitness"
	unfollowed   = "qzinformant"
	public       = "qzgauge"
)

func planted(word string, n int, year int, more string) string {
	return fmt.Sprintf(`{"type":"Feature","id":"%[1]s-%[2]d","geometry":{"type":"Point","coordinates":[%[3]d,37]},`+
		`"properties":{"datetime":"%[4]d-01-01T00:00:00Z","title":"%[1]s on ledge %[2]d","keywords":[%[1]q],"%[1]s_count":1%[5]s}}`+"\n", word, n, n%90, year, more)
}

// holds reports whether a file has a word: as it is, in a zstd frame, or in any doc of a segment, live or not.
func holds(t *testing.T, content []byte, word string) (found bool) {
	copied := vfs.NewMem()
	check(t, vfs.WriteFile(copied, "file", content))
	mapping, err := copied.Map("file")
	check(t, err)
	defer mapping.Close()
	if seg, err := index.Open(mapping); err == nil {
		for doc := range uint32(seg.Len()) {
			body, _ := seg.AppendBody(nil, doc)
			found = found || bytes.Contains(body, []byte(word))
		}
	}
	const magic = "\x28\xb5\x2f\xfd"
	frames, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	defer frames.Close()
	for rest := content; !found && bytes.Contains(rest, []byte(magic)); rest = rest[1:] {
		rest = rest[bytes.Index(rest, []byte(magic)):]
		_ = frames.Reset(bytes.NewReader(rest))
		text, _ := io.ReadAll(frames) // it fails at the end of the frame
		found = bytes.Contains(text, []byte(word))
	}
	return found || bytes.Contains(content, []byte(word))
}

func filesWith(t *testing.T, word string, roots ...string) (paths []string) {
	for _, root := range roots {
		check(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			if len(content) > 0 && holds(t, content, word) {
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) && path != root {
				return nil
			}
			return err
		}))
	}
	return paths
}

// repliesWith returns the paths at which a reader with no token is sent a word.
func (n node) repliesWith(word, archive string) (paths []string) {
	of := "/collections/" + archive
	for _, path := range []string{
		"/", "/collections", of, of + "/items?sortby=datetime", of + "/queryables", of + "/schema", "/queryables", "/search?q=ledge&limit=1000&explain=true",
		"/aggregate?aggregations=keyword_frequency", "/changes?cursor=start&limit=1000", "/network", "/metrics", "/readyz",
	} {
		if _, reply := n.call(http.MethodGet, path, "", ""); strings.Contains(reply, word) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestNothingOfAHiddenOrPurgedRecordIsLeftWhereOthersCanReadIt(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(100))}})
	head, other := nodeOf(t, c, 0), nodeOf(t, c, 1)
	const header, rows = "id,date,lat,lon,title\n", "f1," + place + ",a\nf2," + place + ",b\nf3," + place + ",c\n"
	head.follow("log", head.file("log.csv", header+unfollowed+","+place+","+unfollowed+"\n"+rows), "visibility = 'public'")
	c.Up()
	elsewhere := []string{c.Folder(1), c.Folder(2), filepath.Join(head.folder, config.LogFile)}
	var shelves []string
	for _, s := range head.Shelves {
		shelves = append(shelves, c.NodeDir(cluster.Node{Dir: s.Dir}))
	}
	elsewhere = append(elsewhere, shelves...)
	told := func(word string) []string {
		return append(head.repliesWith(word, head.Archive), other.repliesWith(word, head.Archive)...)
	}

	lines := []string{planted(laterHidden, 1, 1990, ""), planted(deleted, 100_000, 1991, "")}
	for n := range 3000 {
		lines = append(lines, planted(public, n, 2000+n%20, ""), planted(alwaysHidden, n, 2000+n%20, `,"tidewater:visibility":"own"`))
	}
	head.write(http.StatusOK, http.MethodPost, "/bulk", strings.Join(lines, ""))
	has := func(id string) bool {
		status, _ := head.call(http.MethodGet, "/collections/"+head.Archive+"/items/"+id, "", "")
		return status != http.StatusNotFound
	}
	clustertest.Eventually(t, "the public records are shelved and known", func() bool {
		_, network := head.call(http.MethodGet, "/network", head.Token, "")
		return gjson.Get(network, "shelves.shelved_records").Int() > 2000 && len(other.repliesWith(laterHidden, head.Archive)) > 3 && has(unfollowed)
	})
	if left := append(filesWith(t, alwaysHidden, elsewhere...), told(alwaysHidden)...); len(left) > 0 || len(filesWith(t, deleted, shelves...)) == 0 {
		t.Fatalf("the shelves should have %s, and %s is in %v", deleted, alwaysHidden, left)
	}

	head.patch(laterHidden+"-1", "description", "checked")
	head.patch(laterHidden+"-1", "tidewater:visibility", "own")
	clustertest.Eventually(t, "no reply tells of the record that was hidden", func() bool { return len(told(laterHidden)) == 0 })

	head.write(http.StatusNoContent, http.MethodDelete, "/items/"+deleted+"-100000", "")
	head.file("log.csv", header+rows)
	clustertest.Eventually(t, "the row's record is deleted", func() bool { return !has(unfollowed) })
	if len(filesWith(t, unfollowed, filepath.Join(head.folder, config.SavedDir))) == 0 {
		t.Error("the node saved no copy of it")
	}
	clustertest.MustRun(t, "purge", "--dir", head.folder)
	for _, word := range []string{deleted, unfollowed} {
		if left := filesWith(t, word, append([]string{head.folder}, shelves...)...); len(left) > 0 {
			t.Errorf("after the purge, %s is in %v", word, left)
		}
	}
	for _, word := range []string{alwaysHidden, laterHidden, deleted, unfollowed} {
		clustertest.Eventually(t, "nobody else has "+word, func() bool { return len(filesWith(t, word, elsewhere...))+len(told(word)) == 0 })
	}

	c.StopProcesses(c.Shelves("")[:2]...)
	head.write(http.StatusOK, http.MethodPost, "/import", planted("needs-no-shelf", 1, 2025, `,"tidewater:source":"new"`))
}
