package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
)

// Followers are not told when a hidden record goes. So a public one must not pass for hidden because a segment could not be read at the start.
func TestADeleteNeverGuessesThatItsRecordWasHidden(t *testing.T) {
	disk, refused := vfs.NewMem(), 0
	s := mustOpen(t, disk)
	ops := upserts(rand.New(rand.NewPCG(1, 0)), "r", 3000)
	_, err := s.Apply(append(ops, Op{Kind: Upsert, ID: "nest", Record: restricted("nest", 1, property.Access{Visibility: property.Own})}))
	must(t, err)
	settle(t, s)
	must(t, s.Close())
	name := disk.Names()[slices.IndexFunc(disk.Names(), func(name string) bool { return strings.HasSuffix(name, segmentSuffix) })]
	file, err := vfs.ReadFile(disk, name)
	must(t, err)
	for sound := 1; sound <= 4; sound++ {
		flaky := disk.Clone()
		flip := func() {
			for at := 0; at < len(file)-sound*4096; at += 4096 {
				must(t, flaky.FlipBit(name, uint64(8*at)))
			}
		}
		flip()
		s, err := open(Config{FS: flaky, Archive: "a"}, smallLimits)
		if flip(); err != nil {
			continue
		}
		id := ops[len(ops)/2].id()
		if _, err := s.Apply([]Op{{Kind: Delete, ID: id}}); err != nil {
			refused++
		} else if was, err := s.LastAudiences([]string{id}); err != nil || len(was) == 0 || was[id] != property.Public {
			t.Error("with", sound, "sound pages it went as", was, err)
		}
	}
	if refused == 0 && !t.Failed() {
		t.Error("no start left the audiences unread")
	}
}
