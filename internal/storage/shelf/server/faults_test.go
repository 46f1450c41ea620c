package server_test

import (
	"syscall"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

func TestAShelfObeysOrdersThatItCannotStoreAndStoresThemLater(t *testing.T) {
	for _, fault := range []error{syscall.EROFS, syscall.ENOSPC} {
		r, caller := start(t), layout.Key{9}
		survey := shelf.Request{Op: shelf.OpSurvey, Epoch: 7, Keys: []layout.Key{caller}}
		r.home.SetHook(func(vfs.Op, string) error { return fault })
		if err := r.do(survey); err != nil || !r.server.Allows(caller) {
			t.Errorf("%v: the survey gave %v", fault, err)
		}
		r.home.SetHook(nil)
		must(t, r.do(survey))
		if r.crash(t); !r.server.Allows(caller) {
			t.Errorf("%v: the caller was forgotten", fault)
		}
	}
}

func TestADraftThatCouldNotBeRemovedCountsUntilItIs(t *testing.T) {
	r := start(t)
	drafts := func() int {
		v, err := shelf.NewClient(r.head).Survey(&r.at, &shelf.Request{Op: shelf.OpSurvey}, never)
		must(t, err)
		return v.Drafts
	}
	r.data.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpRemove || op == vfs.OpRename {
			return syscall.EIO
		}
		return nil
	})
	upload := shelf.NewClient(r.head).NewUpload(&r.at, never)
	_, err := upload.Write([]byte("a record"))
	must(t, err)
	if _, err := upload.Seal(); err == nil || drafts() != 1 {
		t.Errorf("the upload gave %v, and the shelf tells of %d drafts among %v", err, drafts(), r.data.Names())
	}
	if r.data.SetHook(nil); drafts() != 0 || len(r.data.Names()) != 1 {
		t.Errorf("%d drafts among %v", drafts(), r.data.Names())
	}
}

func TestAShelfStartsOnAReadOnlyDiskAndCountsItsDrafts(t *testing.T) {
	r := start(t)
	r.stop()
	f, err := r.data.Create("1.draft")
	must(t, err)
	must(t, f.Close())
	r.data.SetHook(func(vfs.Op, string) error { return syscall.EROFS })
	r.open(t)
	if has := r.server.Holdings(); has.Segments != 1 || has.Damaged != 0 {
		t.Errorf("it holds %+v", has)
	}
	for _, want := range []int{1, 0} {
		v, err := shelf.NewClient(r.head).Survey(&r.at, &shelf.Request{Op: shelf.OpSurvey}, never)
		must(t, err)
		if v.Drafts != want || len(r.data.Names()) != 1+want {
			t.Errorf("it tells of %d drafts among %v, and not %d", v.Drafts, r.data.Names(), want)
		}
		r.data.SetHook(nil)
	}
}
