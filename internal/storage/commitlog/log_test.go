package commitlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func frames(data []byte) (all []string, extent Extent, err error) {
	extent, err = Read(data, func(p []byte) error {
		all = append(all, string(p))
		return nil
	})
	return all, extent, err
}

func content(t testing.TB, disk vfs.FS) []byte {
	data, err := vfs.ReadFile(disk, "log")
	must(t, err)
	return data
}

func create(t testing.TB, disk vfs.FS) *Writer {
	w, err := Create(disk, "log")
	must(t, err)
	must(t, disk.SyncDir("."))
	return w
}

func sample(t testing.TB) []byte {
	disk := vfs.NewMem()
	w := create(t, disk)
	for _, n := range []int{1, 500, 1200, 30} {
		must(t, w.Append(bytes.Repeat([]byte{byte(n)}, n)))
	}
	return content(t, disk)[:w.Size()]
}

// Writes and syncs fail, the process restarts, and at every step the power may go.
func TestCrashKeepsEveryAcknowledgedFrame(t *testing.T) {
	seeds := uint64(20)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewMem()
		w := create(t, disk)
		var saved, unsure []string
		disk.SetHook(func(vfs.Op, string) error {
			got, _, err := frames(content(t, disk.Crash(r.Uint64())))
			if err != nil || len(got) < len(saved) || len(got) > len(saved)+1 || !slices.Equal(got[:len(saved)], saved) ||
				len(got) > len(saved) && !slices.Contains(unsure, got[len(saved)]) {
				t.Fatalf("seed %d: read %d frames of %d: %v", seed, len(got), len(saved), err)
			}
			if r.IntN(6) == 0 {
				return syscall.EIO
			}
			return nil
		})
		for i := range 80 {
			payload := bytes.Repeat([]byte{byte(i)}, 1+r.IntN(3000))
			unsure = append(unsure, string(payload))
			if w.Append(payload) == nil {
				saved, unsure = append(saved, string(payload)), nil
			}
			for restart := r.IntN(5) == 0; restart; {
				got, extent, err := frames(content(t, disk))
				must(t, err)
				if w, err = Resume(disk, "log", extent); err == nil {
					saved, unsure, restart = got, nil, false
				}
			}
		}
	}
}

func TestEveryFlippedBitIsFound(t *testing.T) {
	data := sample(t)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if _, _, err := frames(data); !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("bit %d: %v", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestBlankSectorBeforeTheLastFrameIsDamage(t *testing.T) {
	whole := sample(t)
	for at := 0; at < len(whole)-sectorSize; at += sectorSize {
		data := slices.Clone(whole)
		clear(data[at : at+sectorSize])
		if _, _, err := frames(data); !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("offset %d: %v", at, err)
		}
	}
}

// Whatever Read accepts, a writer would have laid out the same. With sign, the
// checksums are made right first, so that the fields behind them are reached.
func FuzzRead(f *testing.F) {
	f.Add(sample(f), true)
	f.Add(sample(f)[:2000], false)
	f.Fuzz(func(t *testing.T, data []byte, sign bool) {
		data = slices.Clone(data)
		for s := range slices.Chunk(data, sectorSize) {
			if sign && len(s) == sectorSize {
				binary.LittleEndian.PutUint32(s, checksum(s[4:]))
			}
		}
		got, extent, err := frames(data)
		if err != nil {
			return
		}
		again := appendFrame(nil, 0, header())
		for _, p := range got {
			again = appendFrame(again, uint32(len(again)/sectorSize), []byte(p))
		}
		if int64(len(again)) != extent.End || !sign && !bytes.HasPrefix(data, again) {
			t.Fatalf("accepted %d bytes that no writer makes", extent.End)
		}
	})
}
