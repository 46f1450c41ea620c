package manifest_test

import (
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
		head, delta := must(manifest.Verify(next.Bytes(), publicKey, roster.Digest{})), next.AppendSince(nil, held)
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
	must(manifest.Assemble(next.Head, version, next.AppendUpdate(nil)))
	if _, err := manifest.Assemble(next.Head, held, next.AppendUpdate(nil)); !next.Follows(version.Head) || err != nil && !errors.Is(err, manifest.ErrMissing) {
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
