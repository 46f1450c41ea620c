package server_test

import (
	"bytes"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
)

// offered is a shelf whose file is one that a load has built.
type offered struct {
	*running
	t    *testing.T
	made index.Byproducts
}

// offer has change, which may alter the byproducts before they are stored, so that a reply shows where it came from.
func offer(t *testing.T, change func(*index.Byproducts)) *offered {
	o := &offered{running: start(t), t: t}
	must(t, server.Offer(o.data, "load.1", func(w io.Writer) error {
		err := index.Build(w, 3, func(i int) []byte {
			return fmt.Appendf(nil, `{"type":"Feature","id":"o%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"low tide"}}`, i)
		}, nil)
		o.made = *w.(*index.Output).Byproducts
		change(w.(*index.Output).Byproducts)
		return err
	}))
	o.file = new(layout.File)
	var digest []byte
	_, err := fmt.Sscanf(o.beside()[0], "%x.entries", &digest)
	must(t, err)
	copy(o.file.Digest[:], digest)
	o.census()
	return o
}

func (o *offered) census() {
	must(o.t, shelf.TakeCensus(o.head, []layout.Shelf{o.at}, never).Problems[0])
}

func (o *offered) beside() []string {
	names, err := o.data.List(".")
	must(o.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".entries" && path.Ext(name) != ".sketch" })
}

func (o *offered) wantBeside(suffixes string) {
	o.t.Helper()
	if got := strings.ReplaceAll(strings.Join(o.beside(), ""), o.file.Digest.String(), ""); got != suffixes {
		o.t.Fatalf("beside the segment are %q, want %q", got, suffixes)
	}
}

func (o *offered) ask(op shelf.Op) []byte {
	reply, err := shelf.Do(o.head, &o.at, &shelf.Request{Op: op, Digest: o.file.Digest, Names: []layout.Name{o.file.Digest.Name()}}, never)
	must(o.t, err)
	return reply
}

func TestAShelfGivesWhatALoadHasLeftAndThenWhatTheSegmentSays(t *testing.T) {
	var other index.Byproducts
	_, err := index.Write(&index.Output{Writer: io.Discard, Byproducts: &other}, nil, nil)
	must(t, err)
	o := offer(t, func(b *index.Byproducts) { *b = other })
	if !bytes.Equal(o.ask(shelf.OpSketch), other.Sketch) || !bytes.HasSuffix(o.ask(shelf.OpEntries), other.Entries) {
		t.Error("the shelf has read the segment")
	}
	if o.wantBeside(".sketch"); !bytes.HasSuffix(o.ask(shelf.OpEntries), o.made.Entries) {
		t.Error("a second fold gets other entries than the segment's")
	}
}

func TestDamagedByproductsAreDerivedAnew(t *testing.T) {
	for _, damage := range []func([]byte) []byte{
		func(b []byte) []byte { b[len(b)/2]++; return b }, func(b []byte) []byte { return b[:len(b)/2] }, func([]byte) []byte { return nil },
	} {
		o := offer(t, func(*index.Byproducts) {})
		for _, name := range o.beside() {
			content, err := vfs.ReadFile(o.data, name)
			must(t, err)
			must(t, vfs.WriteFile(o.data, name, damage(content)))
		}
		if !bytes.Equal(o.ask(shelf.OpSketch), o.made.Sketch) || !bytes.HasSuffix(o.ask(shelf.OpEntries), o.made.Entries) {
			t.Error("the replies are not those of the segment")
		}
	}
}

func TestByproductsDoNotOutliveTheirUse(t *testing.T) {
	o := offer(t, func(*index.Byproducts) {})
	o.wantBeside(".entries.sketch")
	o.ahead.Add(int64(25 * time.Hour))
	o.census()
	o.wantBeside(".sketch")

	o = offer(t, func(*index.Byproducts) {})
	survey, err := shelf.NewClient(o.head).Survey(&o.at, &shelf.Request{Op: shelf.OpSurvey}, never)
	must(t, err)
	for _, f := range survey.Files {
		must(t, o.do(shelf.Request{Op: shelf.OpDrop, At: f.Stamp}))
	}
	o.wantBeside("")

	o = offer(t, func(*index.Byproducts) {})
	must(t, o.data.Remove(server.FileName(o.file.Digest, "load.1")))
	must(t, o.data.SyncDir("."))
	o.crash(t)
	o.wantBeside("")
}

func TestByproductsGoWithASegmentThatVanishesFromARunningShelf(t *testing.T) {
	o := offer(t, func(*index.Byproducts) {})
	must(t, o.data.Remove(server.FileName(o.file.Digest, "load.1")))
	o.census()
	o.wantBeside("")
}
