package keeper

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/summary/entry/entrytest"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
	"tidewater/internal/testing/mutate"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func someTier(salt uint64) *tier.Tier {
	return must(tier.Build(entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(1, 1)), 10)), nil, tier.Options{Salt: salt}))
}

// inMemory is a file that is read in place.
type inMemory struct {
	vfs.Mapping
	data []byte
}

func (m inMemory) Bytes() []byte { return m.data }

func samplePack() (_ []byte, layers []ownedLayer) {
	var file bytes.Buffer
	layers = []ownedLayer{{7, someTier(1).Slice(3).Top()}, {300, someTier(2).Slice(9).Top()}}
	return must(&file, writePack(&file, layers)).Bytes(), layers
}

func TestAPackGivesBackItsOwnLayersOrNone(t *testing.T) {
	file, layers := samplePack()
	loaded := func(file []byte) (n int) {
		slots, _ := readPack(file)
		newPack("", inMemory{data: file}, slots)
		for i, s := range slots {
			if l, err := s.load(); err == nil {
				var got, want bytes.Buffer
				if n++; errors.Join(l.Store(&got), layers[i].Store(&want)) != nil || got.String() != want.String() || s.owner != layers[i].owner || l.Name != layers[i].Name {
					t.Fatalf("layer %d differs", i)
				}
			}
		}
		return n
	}
	if n := loaded(file); n != len(layers) {
		t.Fatalf("%d layers were read", n)
	}
	for at := range file {
		if loaded(file[:at]) > 0 {
			t.Fatalf("read a pack torn at %d", at)
		}
		damaged := bytes.Clone(file)
		damaged[at] ^= 4
		loaded(damaged)
	}
}

func FuzzReadPack(f *testing.F) {
	file, _ := samplePack()
	mutate.Add(f, file)
	f.Fuzz(func(t *testing.T, file []byte) {
		slots, _ := readPack(file)
		p := newPack("", inMemory{data: file}, slots)
		for _, s := range slots {
			if l, err := tier.Load(s.label, tier.Extent{File: p.file, At: s.at, Size: s.size}, nil); err == nil && l.Size() != s.size {
				t.Errorf("%d bytes for a layer of %d", s.size, l.Size())
			}
		}
	})
}

// FuzzReceive answers a fetch of a name that no layer has.
func FuzzReceive(f *testing.F) {
	members, real := rostertest.New(2, 1).Roster, someTier(1).Slice(0).Top()
	listed := tier.Listed{Name: tier.Name{1}, LayerSize: 80}
	sent, _ := real.AppendSent(nil, 0, real.SentSize())
	var k Keeper
	k.startMessage(msgGet, 1, &listed.Name)
	f.Add(slices.Concat(k.out, []byte{1, 0}))
	k.startMessage(msgChunk, 1, &listed.Name)
	f.Add(wire.AppendBytes(binary.AppendUvarint(real.Append(append(k.out, 0)), uint64(len(sent))), sent))
	f.Add(wire.AppendBlob([]byte{msgRelay}, tagLayer, append(real.Append([]byte{1}), sent...)))
	f.Add([]byte{msgReceipt, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		if len(body) == 0 {
			return
		}
		k := lonely(t, view.New(members))
		k.owners[1].stack, k.owners[1].duties = []tier.Listed{listed}, allSlices
		k.pursue(1)
		k.ask()
		_ = k.Receive(0, 1, body)
		if manifest.SliceNamed(k, 1, 0, &listed.Name) != nil || k.owners[1].fetch == nil {
			t.Error("a layer was taken")
		}
	})
}
