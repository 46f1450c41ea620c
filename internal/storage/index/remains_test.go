package index

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"tidewater/internal/model/record"
)

// salvaged returns the docs that cannot be read from what is left of a file. All the others must be right.
func salvaged(t *testing.T, left []byte, size int, essentials []byte, records []*record.Record) (lost []uint32, _ error) {
	t.Helper()
	s, err := Remains(&medium{bytes: left}, int64(size), essentials)
	if errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	if err != nil || s.Len() != len(records) {
		t.Fatalf("the remains of %d records: %v", len(records), err)
	}
	if lost = must(s.Unreadable(Bitmap{})); len(lost) == len(records) {
		return lost, nil
	}
	var mended bytes.Buffer
	moved := must(Mend(&mended, []Part{{Source: s, Deleted: Bitmap{}.With(lost...)}}, nil, nil))
	s = must(openBytes(mended.Bytes()))
	for doc, to := range moved[0] {
		if to != Dropped && !bytes.Equal(must(s.AppendBody(nil, to)), records[doc].JSON) {
			t.Fatalf("doc %d has changed", doc)
		}
	}
	return lost, nil
}

// wantOnlyGroupsOf fails if a lost doc is in a group that has no byte in [from, to).
func wantOnlyGroupsOf(t *testing.T, sound *Segment, lost []uint32, from, to int) {
	t.Helper()
	r := sound.wary()
	for _, doc := range lost {
		first := doc / packedGroupDocs * packedGroupDocs
		rows := r.rowsOf(first >> leafBits)
		if start, end := rows.extent(first).At, rows.entries+packedGroupDocs*uint64(rows.shape.bytes)+entrySlack+groupHeadBytes; end <= uint64(from) || start >= uint64(to) {
			t.Fatalf("damage from %d to %d costs doc %d, whose group lies from %d to %d", from, to, doc, start, end)
		}
	}
}

func TestARunOfAnyLengthCostsOnlyTheRecordsOnIt(t *testing.T) {
	a := new(archive)
	current := a.write(newMaker(20).parsed(2*groupDocs+100), nil)
	for _, file := range [][]byte{current, withoutSpare(current)} {
		sound := must(openBytes(file))
		essentials := must(sound.Essentials())
		step := len(file) / 6 &^ (pageBytes - 1)
		for at := 0; at < len(file); at += step {
			start, end := slices.Clone(file), slices.Clone(file)
			clear(start[:min(at+5*pageBytes, len(file))])
			clear(end[at:])
			wantOnlyGroupsOf(t, sound, must(salvaged(t, start, len(file), essentials, a.records[0])), 0, at+5*pageBytes)
			wantOnlyGroupsOf(t, sound, must(salvaged(t, end, len(file), essentials, a.records[0])), at, len(file))
			wantOnlyGroupsOf(t, sound, must(salvaged(t, file[:at], len(file), essentials, a.records[0])), at, len(file))
		}
	}
}

func TestBothCopiesOfTheChecksumsAndAnotherPageCostOnlyThatPage(t *testing.T) {
	a := new(archive)
	file := a.write(newMaker(21).parsed(1500), nil)
	sound := must(openBytes(file))
	l, essentials := sound.layout, must(sound.Essentials())
	healed := 0
	for stripe := range 4 {
		at := (int(l.Groups.At)/pageBytes - 8 - stripe) * pageBytes
		damaged := slices.Clone(file)
		clear(damaged[l.section(spareSection).At : l.Body+pageBytes])
		damaged[at] ^= 1
		wantOnlyGroupsOf(t, sound, must(salvaged(t, damaged, len(file), essentials, a.records[0])), at, at+pageBytes)
		if len(must(salvaged(t, damaged, len(file), nil, a.records[0]))) < 300 {
			healed++
		}
	}
	if healed < 3 { // in the fourth, one parity covers both the page and the spare checksums
		t.Errorf("without the essentials, %d of 4 keep their records", healed)
	}
}

func TestAnotherSegmentsEssentialsAreNotUsed(t *testing.T) {
	a := new(archive)
	file, other := a.write(newMaker(22).parsed(300), nil), a.write(newMaker(23).parsed(300), nil)
	damaged := slices.Clone(file)
	damaged[9] ^= 1
	if lost := must(salvaged(t, damaged, len(file), must(must(openBytes(other)).Essentials()), a.records[0])); len(lost) > 0 {
		t.Errorf("%d records are lost", len(lost))
	}
}

// The sizes put the end of the body at many places in a page and in a strip.
func TestAnyOnePageAtTheEndOfAnEarlierSegmentCostsNoRecord(t *testing.T) {
	setFor(t, &derived, []Section{summarySection, columnsSection})
	for _, whole := range formatFour(t) {
		a := new(archive)
		a.addStored(whole)
		file, docs := withoutSpare(whole), len(a.records[0])
		l, _, _ := readFooter(file)
		for _, at := range []int{int(l.Body), len(file) - 1} {
			damaged := slices.Clone(file)
			at &^= pageBytes - 1
			clear(damaged[at:min(at+pageBytes, len(file))])
			if lost, err := salvaged(t, damaged, len(file), nil, a.records[0]); len(lost) > 0 || err != nil {
				t.Errorf("%d docs, byte %d of %d: %d are lost, %v", docs, at, len(file), len(lost), err)
			}
			for stripe := range 4 { // one more bit, which salvaged checks does not reach a record
				worse := slices.Clone(damaged)
				worse[int(l.Book.Len)/pageBytes*pageBytes+(1+stripe)*pageBytes+3] ^= 1
				_, _ = salvaged(t, worse, len(file), nil, a.records[0])
			}
		}
	}
}

func FuzzEssentials(f *testing.F) {
	file := new(archive).write(newMaker(25).parsed(3), nil)
	f.Add(must(must(openBytes(file)).Essentials()))
	f.Fuzz(func(t *testing.T, essentials []byte) {
		if _, err := Remains(&medium{bytes: file[:len(file)/2]}, int64(len(file)), essentials); err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatal(err)
		}
	})
}
