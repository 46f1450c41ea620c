package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

func titled(word string) []*record.Record {
	return []*record.Record{must(record.Parse(fmt.Appendf(nil,
		`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%[1]q}}`, word)))}
}

func TestAddendaCoverEachWriteAndUseUpNoVersion(t *testing.T) {
	o := newOwner()
	o.write(titled("first"))
	version := o.settle()
	held := must(o.Addendum(o.now))
	if held != version {
		t.Fatal("an addendum was signed although the version covers every write")
	}
	for i := range 200 {
		word := fmt.Sprint("word", i)
		o.write(titled(word))
		next := must(o.Addendum(o.now))
		head, delta := must(manifest.Verify(next.Bytes(), member, roster.Digest{})), next.AppendSince(nil, held)
		if !held.Edition().Before(next.Edition()) || next.Version != version.Version || len(delta) > 100 {
			t.Fatalf("%v follows %v, with a delta of %d bytes", next.Edition(), held.Edition(), len(delta))
		}
		if held = must(manifest.Assemble(head, held, delta)); ruledOut(t, wordQuery(word), held, o) || held.Seq != version.Seq+uint64(i)+1 {
			t.Fatalf("addendum %d does not cover its write", held.Addendum)
		}
	}
	if !ruledOut(t, wordQuery("absent"), held, o) {
		t.Error("an addendum rules nothing out")
	}

	// The next version's update starts from the last version. On an addendum it may not fit, but it is no forgery.
	next := o.settle()
	must(manifest.Assemble(next.Head, version, next.AppendSince(nil, version)))
	if _, err := manifest.Assemble(next.Head, held, next.AppendSince(nil, version)); next.Version != version.Version+1 || err != nil && !errors.Is(err, manifest.ErrMissing) {
		t.Errorf("version %d after %d: %v", next.Version, version.Version, err)
	}
}

func TestAVersionGetsNoBeatAfterItsAddendum(t *testing.T) {
	o := newOwner()
	o.write(titled("first"))
	o.settle()
	o.write(nil, "first")
	addendum := must(o.Addendum(o.now))
	if after := o.run(4 * time.Second).Manifest; addendum.Addendum != 1 || !addendum.Edition().Before(after.Edition()) {
		t.Errorf("%v is released after %v, which witnesses may have gossiped", after.Edition(), addendum.Edition())
	}
}

func TestAHeadIsAcceptedUnderTheKeyOfTheMachineThatItNames(t *testing.T) {
	second := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	mirrored := *member
	mirrored.Machines = []roster.Machine{{ID: member.ID.Machine(1), Key: second.Public().(ed25519.PublicKey)}}
	for name, c := range map[string]struct {
		key     ed25519.PrivateKey
		ordinal int
		owner   *roster.Member
		want    error
	}{
		"the second machine":      {second, 1, &mirrored, nil},
		"one that was dropped":    {second, 1, member, manifest.ErrForged},
		"the second as the first": {second, 0, &mirrored, manifest.ErrForged},
		"the first as the second": {testKey, 1, &mirrored, manifest.ErrForged},
	} {
		o := newOwner()
		o.cfg.Key, o.cfg.Ordinal = c.key, c.ordinal
		o.open(2)
		head, err := manifest.Verify(o.settle().Bytes(), c.owner, roster.Digest{})
		if !errors.Is(err, c.want) || err == nil && head.Machine != 1 {
			t.Errorf("%s: %+v, %v", name, head, err)
		}
	}
}
