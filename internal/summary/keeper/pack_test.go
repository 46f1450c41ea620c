package keeper

import (
	"bytes"
	"testing"

	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

func samplePack() (file []byte, entries []entry) {
	entries = []entry{
		{owner: 7, ref: manifest.LayerRef{Root: manifest.Digest{1}, Pages: 1, Bytes: 80}},
		{owner: 300, ref: manifest.LayerRef{Root: manifest.Digest{2}, Pages: 3, Bytes: 208}},
	}
	file = appendDirectory(nil, entries)
	for i, e := range entries {
		file = append(file, bytes.Repeat([]byte{byte(i + 1)}, e.ref.Size())...)
	}
	return file, entries
}

func TestAPackReadsBackUnlessTornOrItsDirectoryIsDamaged(t *testing.T) {
	file, entries := samplePack()
	slots, err := readPack(file)
	if err != nil || len(slots) != len(entries) {
		t.Fatalf("%d layers, error %v", len(slots), err)
	}
	for i, s := range slots {
		if s.entry != entries[i] || !bytes.Equal(s.data, bytes.Repeat([]byte{byte(i + 1)}, s.ref.Size())) {
			t.Errorf("layer %d is %+v", i, s.entry)
		}
	}
	for size := range file {
		if _, err := readPack(file[:size]); err == nil {
			t.Fatalf("read a pack torn at %d", size)
		}
	}
	for at := range len(bytes.TrimRight(appendDirectory(nil, entries), "\x00")) {
		damaged := bytes.Clone(file)
		damaged[at] ^= 4
		if _, err := readPack(damaged); err == nil {
			t.Errorf("read a pack damaged at %d", at)
		}
	}
}

func FuzzReadPack(f *testing.F) {
	file, _ := samplePack()
	mutate.Add(f, file)
	f.Fuzz(func(t *testing.T, file []byte) {
		slots, _ := readPack(file)
		for _, s := range slots {
			if len(s.data) != s.ref.Size() {
				t.Errorf("%d bytes for %+v", len(s.data), s.ref)
			}
		}
	})
}

// FuzzReceive answers a fetch of a root that no bytes hash to.
func FuzzReceive(f *testing.F) {
	members := rostertest.New(2, 1).Roster
	ref := manifest.LayerRef{Pages: 1, Bytes: 80}
	for _, kind := range []byte{msgGet, msgChunk} {
		var k Keeper
		k.startMessage(kind, 1, ref.Root, 0)
		f.Add(k.out)
		f.Add(append(k.out, make([]byte, ref.Size())...))
	}
	f.Add(wire.AppendBlob([]byte{msgRelay}, tagLayer, append([]byte{1, 1}, make([]byte, 96)...)))
	f.Fuzz(func(t *testing.T, body []byte) {
		if len(body) == 0 {
			return
		}
		k := lonely(t, view.New(members))
		k.startFetch(1, manifest.ListedLayer{LayerRef: ref})
		k.ask()
		_ = k.Receive(0, 1, body)
		if k.Layer(1, ref.Root) != nil {
			t.Error("a layer was taken")
		}
	})
}
