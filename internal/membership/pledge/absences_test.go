package pledge

import (
	"math"
	"reflect"
	"testing"

	"tidewater/internal/base/wire"
)

var someAbsences = &Absences{Roster: 7, Closed: []wire.NodeID{2, 900}, Carried: []Closing{{3, Edition{1 << 40, 2}}, {5, Edition{9, 0}}}}

func TestAbsencesCountOnlyUnderTheirRosterAndForManifestsThatCoverThem(t *testing.T) {
	a := someAbsences
	if !a.Closes(900, 7) || a.Closes(900, 8) || a.Closes(3, 7) {
		t.Error("Closes is wrong")
	}
	if !a.Carries(5, Edition{9, 0}, 7) || !a.Carries(5, Edition{9, 1}, 7) || a.Carries(3, Edition{1 << 40, 1}, 7) || a.Carries(5, Edition{9, 0}, 8) {
		t.Error("Carries is wrong")
	}
	if moved := (&Absences{Roster: 8, Closed: a.Closed, Carried: a.Carried}); a.Equal(moved) || a.Equal(nil) || !a.Equal(new(*a)) {
		t.Error("Equal is wrong")
	}
}

func TestTheLongestAbsencesFitTheirPart(t *testing.T) {
	a := &Absences{Roster: math.MaxUint64}
	for id := range wire.NodeID(1000) {
		a.Closed = append(a.Closed, 1<<30+id)
		a.Carried = append(a.Carried, Closing{1<<30 + id, Edition{math.MaxUint64, math.MaxInt32}})
	}
	if size := len(a.Part()); size > MaxAbsences {
		t.Errorf("they take %d bytes", size)
	}
}

func FuzzAbsences(f *testing.F) {
	f.Add(someAbsences.Part())
	f.Add([]byte{7, 2, 4, 4})
	f.Fuzz(func(t *testing.T, part []byte) {
		r := wire.NewReader(part)
		a := ReadAbsences(&r)
		if r.Done() != nil || a != nil && (len(a.Closed) > mostClosed || len(a.Carried) > mostCarried) {
			return
		}
		again := wire.NewReader(a.Part())
		if b := ReadAbsences(&again); again.Done() != nil || !reflect.DeepEqual(a, b) {
			t.Errorf("%+v comes back as %+v", a, b)
		}
	})
}
