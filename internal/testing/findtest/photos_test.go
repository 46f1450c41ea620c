package findtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/files/photo/phototest"
	"tidewater/internal/local/cluster"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/clustertest"
)

const bluff = "day 1/bluff.jpg"

func photograph(caption string, seed uint64) []byte {
	return phototest.EXIF{Taken: "2024:05:06 12:00:00", Caption: caption, Lon: -76, Lat: 37}.In(phototest.Picture(160, 120, seed))
}

func album(t *testing.T) (dir string) {
	dir = t.TempDir()
	writeFile(t, filepath.Join(dir, bluff), photograph("Slumped bluff", 1))
	writeFile(t, filepath.Join(dir, "pier.jpg"), photograph("Pier", 2))
	return dir
}

func pictureAt(t *testing.T, status int, url, token string, of cluster.Node, id string) string {
	t.Helper()
	return call(t, status, http.MethodGet, url+record.ThumbnailPath(of.Archive, id), token, "")
}

func TestAThumbnailGoesWhereItsRecordGoes(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c, dir := clustertest.Start(t, 3), album(t)
	owner, other, third := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	wantText(t, importAt(t, owner, 0, dir), "2 added")
	c.Settle()
	page := get(t, other.URL+"/search?q=slumped&bbox=-77,36,-75,38", "")
	picture := call(t, http.StatusOK, http.MethodGet, page.Get("features.0.assets.thumbnail.href").Str, "", "")
	if !strings.HasPrefix(picture, "\xff\xd8") || strings.Contains(page.Raw, "base64") {
		t.Fatalf("the page is %s, and its picture %.20q", page.Raw, picture)
	}
	same := func(after, token string, of cluster.Node) {
		t.Helper()
		if pictureAt(t, http.StatusOK, other.URL, token, of, bluff) != picture {
			t.Errorf("after %s the picture differs", after)
		}
	}

	item, served := owner.URL+"/collections/"+owner.Archive+"/items/"+record.EscapeID(bluff), page.Get("features.0").Raw
	for _, write := range [][2]string{{http.MethodPut, item}, {http.MethodPatch, item}, {http.MethodPost, owner.URL + "/collections/" + owner.Archive + "/bulk"}} {
		call(t, http.StatusOK, write[0], write[1], owner.Token, served)
		same(write[0]+" of what a page had", "", owner)
	}
	source := page.Get("features.0.properties.tidewater:source").Str
	wantText(t, importAt(t, owner, 0, "--source", source, writeFile(t, filepath.Join(t.TempDir(), "page.json"), page.Raw)), "1 unchanged")
	wantText(t, importAt(t, owner, 0, dir), "2 unchanged")

	for _, name := range []string{"all.csv", "all.geojson"} {
		path := filepath.Join(t.TempDir(), name)
		clustertest.MustRun(t, "export", "--url", other.URL, "--archive", owner.Archive, "-o", path)
		importAt(t, other, 0, "--replace", path)
		same("an export as "+name, "", other)
	}
	clustertest.MustRun(t, "forward", "--dir", c.Folder(0), "--to", third.URL, "--token", third.Token)
	same("a forward", "", third)

	importAt(t, owner, 0, "--visibility", "members", dir)
	same("hiding, for a member", other.Token, owner)
	hidden := pictureAt(t, http.StatusNotFound, other.URL, "", owner, bluff)
	call(t, http.StatusNoContent, http.MethodDelete, item, owner.Token, "")
	if deleted := pictureAt(t, http.StatusNotFound, other.URL, other.Token, owner, bluff); deleted != hidden {
		t.Errorf("a hidden record gives %s, and a deleted one %s", hidden, deleted)
	}
}

func TestASyncKeepsTheRecordOfADamagedPhotograph(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n, dir := clustertest.Start(t, 1).Nodes[0], album(t)
	writeFile(t, filepath.Join(dir, "zinc.jpg"), photograph("Zinc", 3))
	importAt(t, n, 0, dir)
	writeFile(t, filepath.Join(dir, "pier.jpg"), photograph("Pier", 2)[:900])
	clustertest.Check(t, os.Remove(filepath.Join(dir, "zinc.jpg")))
	wantText(t, importAt(t, n, 1, "--sync", dir), "(pier.jpg): the picture is damaged", "1 unchanged, 1 deleted")
	pictureAt(t, http.StatusOK, n.URL, "", n, "pier.jpg")
	wantText(t, importAt(t, n, 1, filepath.Join(dir, "pier.jpg")), "(pier.jpg): the picture is damaged")
}

func TestAHiddenPhotographIsNotPublishedUnderAnotherPath(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n, dir := clustertest.Start(t, 1).Nodes[0], album(t)
	importAt(t, n, 0, "--visibility", "own", filepath.Join(dir, "day 1"))
	wantText(t, importAt(t, n, 1, dir), bluff, "--visibility own")
	pictureAt(t, http.StatusNotFound, n.URL, "", n, bluff)

	// It is also known by its picture if it comes, under another name, into a source that is public.
	clustertest.Check(t, os.RemoveAll(filepath.Join(dir, "day 1")))
	importAt(t, n, 0, "--visibility", "public", dir)
	writeFile(t, filepath.Join(dir, "copy.jpg"), photograph("Renamed", 1))
	wantText(t, importAt(t, n, 1, "--sync", dir), "copy.jpg", "--visibility own")
	pictureAt(t, http.StatusNotFound, n.URL, "", n, "copy.jpg")

	// No flag publishes it, and nor does taking the place of a public one.
	importAt(t, n, 1, "--visibility", "public", dir)
	clustertest.Check(t, os.Rename(filepath.Join(dir, "copy.jpg"), filepath.Join(dir, "pier.jpg")))
	wantText(t, importAt(t, n, 1, dir), "pier.jpg", "--visibility own")

	call(t, http.StatusNoContent, http.MethodDelete, n.URL+"/collections/"+n.Archive+"/items/bluff.jpg", n.Token, "")
	wantText(t, importAt(t, n, 0, dir), "1 replaced")
}

func TestAnEditedHiddenPhotographIsNotPublishedFromTheFolderAbove(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n, dir := clustertest.Start(t, 1).Nodes[0], album(t)
	importAt(t, n, 0, "--visibility", "own", filepath.Join(dir, "day 1"))
	writeFile(t, filepath.Join(dir, bluff), photograph("Brighter", 7))
	wantText(t, importAt(t, n, 1, "--visibility", "public", dir), bluff, "--visibility own")
}

func TestHidingAFolderNamesARecordThatShowsItsPhotograph(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n, dir := clustertest.Start(t, 1).Nodes[0], album(t)
	importAt(t, n, 0, dir)
	wantText(t, importAt(t, n, 1, "--visibility", "own", filepath.Join(dir, "day 1")), "shows to more readers", bluff)
	call(t, http.StatusOK, http.MethodPatch, n.URL+"/collections/"+n.Archive+"/items/"+record.EscapeID(bluff), n.Token, `{"properties":{"tidewater:visibility":"own"}}`)
	importAt(t, n, 0, "--visibility", "own", filepath.Join(dir, "day 1"))

	// Within one source, too, a hidden picture does not take a public one's place.
	writeFile(t, filepath.Join(dir, "pier.jpg"), photograph("Copied", 1))
	call(t, http.StatusNoContent, http.MethodDelete, n.URL+"/collections/"+n.Archive+"/items/bluff.jpg", n.Token, "")
	wantText(t, importAt(t, n, 1, dir), "pier.jpg", "--visibility own")
}

func TestAnyOtherInlineAssetIsServedAsItWasWritten(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const asset = `"thumbnail":{"href":"data:image/jpeg;base64,AAAA"}`
	n := clustertest.Start(t, 1).Nodes[0]
	clustertest.Write(t, n, []byte(`{"type":"Feature","id":"a","assets":{`+asset+`},"properties":{"datetime":"2020-01-01T00:00:00Z","title":"`+record.ThumbnailHref([]byte("x"))+`"}}`))
	wantText(t, get(t, n.URL+"/search", "").Raw, asset, "base64,eA==")
	pictureAt(t, http.StatusNotFound, n.URL, "", n, "a")
}

// The pictures are more than one reply can hold, so an owner that counted their bytes would pass for faulty.
func TestALongPageOfShelvedPhotographsIsWhole(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const count = 150
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(10))}})
	c.Up()
	owner, picture, lines := c.Nodes[0], phototest.Picture(200, 200, 1), []byte(nil)
	for i := range count {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"p%d","assets":{"thumbnail":{"href":%q}},"properties":{"datetime":"2020-01-01T00:00:00Z"}}`+"\n", i, record.ThumbnailHref(picture))
	}
	search := client.Search{Limit: count, MinCoverage: 1, DeadlineMS: clustertest.PatientMS, After: []string{clustertest.Write(t, owner, lines)}}
	look := func() {
		for node, href := range map[*client.Client]string{{URL: c.Nodes[1].URL}: "/thumbnails/p", new(client.Client{URL: c.Nodes[1].URL}.WithThumbnails()): record.ThumbnailHref(picture)} {
			page, err := node.Search(t.Context(), search)
			if clustertest.Check(t, err); strings.Count(string(page.JSON), href) != count {
				t.Fatalf("not every record has %.40s: %.500s", href, page.JSON)
			}
		}
		if pictureAt(t, http.StatusOK, owner.MirrorURL, "", owner, "p7") != string(picture) {
			t.Error("the mirror serves another picture")
		}
	}
	look()
	clustertest.Eventually(t, "the records are shelved", func() bool { return get(t, owner.URL+"/network", "").Get("shelves.shelved_records").Int() > count/2 })
	look()
}
