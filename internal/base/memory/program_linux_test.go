package memory

import (
	"os"
	"reflect"
	"slices"
	"testing"
)

func TestTheProgramsPartsHoldItsCodeAndNotItsHeap(t *testing.T) {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	holds := func(v any) bool {
		at := reflect.ValueOf(v).Pointer()
		return slices.ContainsFunc(programParts(string(maps)), func(s span) bool { return at-s.at < s.bytes })
	}
	if !holds(KeepProgram) || holds(maps) {
		t.Errorf("the parts are %x", programParts(string(maps)))
	}
}
