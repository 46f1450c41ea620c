package manifest_test

import (
	"archive/zip"
	"io/fs"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// releases names the clusters in cmd/tidewater/testdata/releases.
var releases = []string{"0.3.0-dev", "0.2.0-dev.2", "0.1.0"}

// releasedSegment returns the records and the summary of a small segment that a release wrote.
func releasedSegment(t *testing.T, release string) (records []*record.Record, _ summary.Source) {
	cluster := must(zip.OpenReader("../../../cmd/tidewater/testdata/releases/" + release + ".zip"))
	defer cluster.Close()
	disk := vfs.NewMem()
	if err := vfs.WriteFile(disk, "segment", must(fs.ReadFile(cluster, "a0000/data/store/00000003.seg"))); err != nil {
		t.Fatal(err)
	}
	segment := must(index.Open(must(disk.Map("segment"))))
	var none index.Bitmap
	if err := segment.Records(none, func(_ uint32, r *record.Record) { records = append(records, r) }); err != nil {
		t.Fatal(err)
	}
	return records, index.Part{Source: segment, Deleted: none}.Summary()
}
