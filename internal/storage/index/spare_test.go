package index

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/internal/model/record"
)

// withoutSpare returns a segment's file as releases before the spare section wrote it.
func withoutSpare(file []byte) []byte {
	l, _, _ := readFooter(file)
	l.sections = l.sections[:len(l.sections)-1]
	last := l.sections[len(l.sections)-1]
	var old bytes.Buffer
	out := pageWriter{w: &old}
	out.write(file[:last.At+last.Len])
	if err := out.finish(&l); err != nil {
		panic(err)
	}
	return old.Bytes()
}

// harms are the ways in which a run of whole pages can go bad.
var harms = map[string]func(t *testing.T, pages []byte){
	"zeroed": func(_ *testing.T, pages []byte) { clear(pages) },
	"flipped": func(_ *testing.T, pages []byte) {
		for i := range pages {
			pages[i] ^= 0xff
		}
	},
	"unreadable": func(t *testing.T, pages []byte) {
		if os.Getpagesize() != pageBytes {
			t.Skip("this machine cannot make one page of 4 KiB unreadable")
		}
		if err := unix.Mprotect(pages, unix.PROT_NONE); err != nil {
			t.Fatal(err)
		}
	},
}

// eachHarm calls check with a copy of file for each run of that many pages, and each way in which it can go bad.
// It passes over a harm that changes nothing.
func eachHarm(t *testing.T, file []byte, run int, check func(t *testing.T, damaged []byte, page int)) {
	for name, harm := range harms {
		t.Run(fmt.Sprintf("%d bytes, %d %s", len(file), run, name), func(t *testing.T) {
			t.Parallel()
			for at := 0; at < len(file); at += pageBytes {
				mapped := must(unix.Mmap(-1, 0, len(file), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
				copy(mapped, file)
				harm(t, mapped[at:min(at+run*pageBytes, len(file))])
				if name == "unreadable" || !bytes.Equal(mapped, file) {
					check(t, mapped, at/pageBytes)
				}
				if err := unix.Munmap(mapped); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// readsRight returns the first error of reading each record by its id, and the whole body. What it does read must be right.
func readsRight(t *testing.T, s *Segment, sound []byte, records []*record.Record) error {
	body := make([]byte, s.layout.Body)
	if e := s.layout.section(spareSection); e.version != 0 {
		body = body[:e.At]
	}
	if _, err := (checkedBody{s}).ReadAt(body, 0); err != nil {
		return err
	}
	if !bytes.HasPrefix(sound, body) {
		t.Fatal("damaged bytes passed for sound")
	}
	for doc, r := range records {
		if got, ok, err := lookup(s, r.ID); err != nil {
			return err
		} else if !ok || got != uint32(doc) {
			t.Fatalf("%q is doc %d, found %v; want %d", r.ID, got, ok, doc)
		}
	}
	return nil
}

func TestAnyFourPagesInARowHeal(t *testing.T) {
	for _, docs := range []int{1, 10, 700} {
		a := new(archive)
		file := a.write(newMaker(13).parsed(docs), nil)
		var want bytes.Buffer
		must(Mend(&want, a.parts, nil, nil))
		for _, run := range []int{1, 4} {
			eachHarm(t, file, run, func(t *testing.T, damaged []byte, page int) {
				s, err := openBytes(damaged)
				if err != nil {
					t.Fatalf("page %d: %v", page, err)
				}
				alarms := 0
				s.OnDamage(func() { alarms++ })
				if err := readsRight(t, s, file, a.records[0]); err != nil {
					t.Fatalf("page %d: %v", page, err)
				}
				if err := s.Verify(); !errors.Is(err, ErrCorrupt) || alarms == 0 {
					t.Fatalf("page %d: %d alarms, and the check says %v", page, alarms, err)
				}
				if docs > 10 && run == 1 { // the same reads, which take long
					return
				}
				var got bytes.Buffer
				if _, err := Mend(&got, []Part{{Source: s}}, nil, nil); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
					t.Fatalf("page %d: mending gave another segment, or %v", page, err)
				}
			})
		}
	}
}

// In a small segment without the spare section, one run of pages can take both a page and its parity.
func TestDamageToAnEarlierSegmentNeverPassesForSound(t *testing.T) {
	for _, docs := range []int{1, 10, 100} {
		a := new(archive)
		file := withoutSpare(a.write(newMaker(14).parsed(docs), nil))
		if s := must(openBytes(file)); !s.Outdated() || s.Verify() != nil {
			t.Fatalf("outdated: %v; check: %v", s.Outdated(), s.Verify())
		}
		for _, run := range []int{1, 4, 8} {
			eachHarm(t, file, run, func(t *testing.T, damaged []byte, page int) {
				s, err := openBytes(damaged)
				if err == nil {
					err = errors.Join(readsRight(t, s, file, a.records[0]), s.Verify())
				}
				if !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrInternal) {
					t.Fatalf("page %d: %v", page, err)
				}
			})
		}
	}
}

func TestChangesThatCancelOutInTheParityAreDamage(t *testing.T) {
	a := new(archive)
	current := a.write(newMaker(15).records(700), nil)
	for _, file := range [][]byte{current, withoutSpare(current)} {
		l, _, _ := readFooter(file)
		parity := l.footerAt() - l.Parity
		for name, harm := range map[string]func(file []byte){
			"a page and its parity": func(file []byte) { clear(file[:pageBytes]); clear(file[parity:][:pageBytes]) },
			"one bit of two pages":  func(file []byte) { file[9] ^= 1; file[9+stripBytes] ^= 1 },
			"one bit of the last":   func(file []byte) { file[l.Body-1] ^= 1; file[(l.Body-1)%stripBytes] ^= 1 },
		} {
			damaged := slices.Clone(file)
			harm(damaged)
			if err := readsRight(t, must(openBytes(damaged)), file, nil); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestAnEarlierSegmentOutlivesItsChecksums(t *testing.T) {
	a := new(archive)
	file := withoutSpare(a.write(newMaker(16).records(700), nil))
	l, _, _ := readFooter(file)
	damaged := slices.Clone(file)
	clear(damaged[l.Body:][:4*pageCount(l.Body)+100]) // and the start of the parity
	if err := readsRight(t, must(openBytes(damaged)), file, a.records[0]); err != nil {
		t.Error(err)
	}
}

// The offsets of the groups and the root of the tree lead to every record, and can be done without.
func TestWideDamageCostsOnlyTheRecordsOnIt(t *testing.T) {
	const docs, run = 3*groupDocs + 300, 8 * pageBytes
	a := new(archive)
	file := a.write(newMaker(17).parsed(docs), nil)
	l, _, _ := readFooter(file)
	for at := (l.Groups.At - run) &^ (pageBytes - 1); at < l.Tree.At+l.Tree.Len; at += pageBytes {
		damaged := slices.Clone(file)
		clear(damaged[at:][:run])
		s := must(openBytes(damaged))
		lost := must(s.Unreadable(Bitmap{}))
		var mended bytes.Buffer
		moved := must(Mend(&mended, []Part{{Source: s, Deleted: Bitmap{}.With(lost...)}}, nil, nil))
		s = must(openBytes(mended.Bytes()))
		for doc, to := range moved[0] {
			if to == Dropped && doc < 2*groupDocs {
				t.Fatalf("damage at %d costs doc %d, which lies far before it", at, doc)
			} else if to != Dropped && !bytes.Equal(must(s.AppendBody(nil, to)), a.records[0][doc].JSON) {
				t.Fatalf("damage at %d changed doc %d", at, doc)
			}
		}
	}
}

func TestAnUnreadableIDFilterRaisesTheAlarm(t *testing.T) {
	a := new(archive)
	file := a.write(newMaker(18).records(5000), nil)
	mapped := must(unix.Mmap(-1, 0, len(file), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	defer unix.Munmap(mapped) //nolint:errcheck // it is mapped
	copy(mapped, file)
	s, alarms := must(openBytes(mapped)), 0
	s.OnDamage(func() { alarms++ })
	harms["unreadable"](t, mapped[pageCount(s.layout.section(idFilterSection).At)*pageBytes:][:pageBytes])
	for i := range 100 {
		if _, found, err := lookup(s, fmt.Sprint("absent", i)); found || err != nil {
			t.Fatal(found, err)
		}
	}
	if alarms == 0 {
		t.Error("no alarm was raised")
	}
}

// The sizes put the spare section at each place in a strip.
func TestASegmentOutlivesBothCopiesOfItsChecksums(t *testing.T) {
	places := map[uint64]bool{}
	for docs := 200; len(places) < stripBytes/pageBytes; docs += 10 {
		a := new(archive)
		file := a.write(newMaker(19).records(docs), nil)
		l, _, _ := readFooter(file)
		spare := l.section(spareSection).At
		if places[spare%stripBytes] {
			continue
		}
		places[spare%stripBytes] = true
		damaged := slices.Clone(file)
		clear(damaged[spare : l.Body+pageBytes])
		if err := readsRight(t, must(openBytes(damaged)), file, a.records[0]); err != nil {
			t.Errorf("%d docs: %v", docs, err)
		}
		for _, flips := range [][]int{{9}, {9 + pageBytes}, {9, 9 + stripBytes}} {
			worse := slices.Clone(damaged)
			for _, at := range flips {
				worse[at] ^= 1
			}
			if err := readsRight(t, must(openBytes(worse)), file, nil); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%d docs, flipped at %v: %v", docs, flips, err)
			}
		}
	}
}
