package sourcetest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/files/photo/phototest"
	"tidewater/internal/testing/clustertest"
)

// meanwhile returns the archive behind a proxy, which calls do once before it passes on a request that has a text.
func (a *archive) meanwhile(text string, do func()) *archive {
	once := sync.OnceFunc(do)
	return a.behind(func(body string) bool {
		if strings.Contains(body, text) {
			once()
		}
		return true
	})
}

// album writes photographs into a folder, and returns that.
func (a *archive) album(dir string, names ...string) string {
	dir = filepath.Join(a.dir, dir)
	for _, name := range names {
		check(a.t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		check(a.t, os.WriteFile(filepath.Join(dir, name), phototest.EXIF{Taken: "2024:05:06 12:00:00"}.In(phototest.Picture(16, 16, 1)), 0o600))
	}
	return dir
}

func TestAnImportActsOnOneWholeReading(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	onOneNode(t, map[string]func(*archive){
		"of a file that is rewritten in place": func(a *archive) {
			path := a.file("cut.csv", "id,date,title\n"+numbered("c#,2024-03-01,"+strings.Repeat("tern ", 100), 0, 600))
			a.meanwhile("ids_only", func() { check(a.t, os.Truncate(path, 200_000)) }).load(1, "rewritten while it was read", "--source", "cut", path)
			a.holds("cut", 0)
		},
		"of a file that grows": func(a *archive) {
			for code, flag := range []string{"--append", "--sync"} {
				path := a.file("grown.csv", "id,date\ng1,2024\n")
				grow := func() { check(a.t, os.WriteFile(path, []byte("id,date\ng1,2024\ng2,20"), 0o600)) }
				a.meanwhile(`"g1"`, grow).load(code, "still being written", "--source", "grown", flag, path)
				a.holds("grown", 1)
			}
		},
		"of a folder that is being filled": func(a *archive) {
			dir := a.album("filled", "f1.jpg", "f2.jpg", "day/f3.jpg")
			a.load(0, "3 added", "--source", "filled", dir)
			check(a.t, os.Remove(filepath.Join(dir, "day/f3.jpg")))
			a.meanwhile("f1.jpg", func() { a.album("filled", "day/f3.jpg") }).load(1, "still being written", "--source", "filled", "--sync", dir)
			a.holds("filled", 3)
		},
		"of a folder with a link": func(a *archive) {
			dir, disk := a.album("linked", "l1.jpg", "l2.jpg", "2021/l3.jpg"), filepath.Join(a.dir, "disk")
			sync := []string{"--source", "linked", "--id-prefix", "l-", "--sync", "--delete-many", dir}
			a.load(0, "3 added", sync...)
			check(a.t, os.Rename(filepath.Join(dir, "2021"), disk))
			check(a.t, os.Symlink(disk, filepath.Join(dir, "2021")))
			a.load(1, "behind a link", sync...)
			check(a.t, os.RemoveAll(disk))
			a.load(1, "behind a link", sync...)
			check(a.t, os.Remove(filepath.Join(dir, "2021")))
			a.load(0, "1 deleted", sync...)
		},
		"of a table whose writer was killed between two rows": func(a *archive) {
			row := "k#,2024-03-01," + strings.Repeat("x", 47)
			a.loadAs("killed", 0, "", "id,date,title\n"+numbered(row, 10, 74))
			cut := fmt.Sprintf("%-63s\n", "id,date,title") + numbered(row+"x", 11, 74) // the first row had moved to the end
			a.loadAs("killed", 1, "disk blocks", cut, "--sync")
			a.loadAs("killed", 0, "1 deleted", cut, "--sync", "--whole")
		},
		"of a copy that ends in half a row": func(a *archive) {
			a.loadAs("copy", 0, "", "id,date,depth\na,2023,1234\n")
			a.loadAs("copy", 1, "cut short", "id,date,depth\na,2023,12")
			a.loadAs("copy", 0, "1 replaced", "id,date,depth\na,2023,12", "--whole")
			a.loadAs("copy", 0, "no line break", "id,date,depth\na,2023,12\nb,2024,12")
		},
	})
}

func TestOneReplyThatShowsItsEndIsReadAgainBeforeADelete(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	all := collection("", numbered(feature, 0, 20))
	a, s, text := start(t), newSite(t, all), collection("", numbered(feature, 2, 20))
	a.load(0, "20 added", "--sync", s.url)
	s.set(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, text)
		text = all
	})
	a.load(1, "changed while it was read", "--sync", s.url)
	a.holds("", 20)
}
