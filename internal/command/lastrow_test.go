package command

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestASyncDeletesEvenOneLastRowOnlyIfTheFileIsWhole(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	o.run("import", "--source", "log", o.file("log", "id,date\n"+numbered("r#,2024-03-01", 0, 10)))
	cut := o.file("log", "id,date\n"+numbered("r#,2024-03-01", 0, 9))
	if o.run("import", "--source", "log", "--sync", cut); len(o.versions("log")) != 10 {
		t.Fatal("a file that lost its last row had that record deleted")
	}
	if o.run("import", "--source", "log", "--sync", "--whole", cut); len(o.versions("log")) != 9 {
		t.Fatal("--whole did not delete the record of the last row")
	}
}
