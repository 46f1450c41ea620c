package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestRowsOfOneIDInSeveralCollectionsKeepTheirRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	const fish, birds, crabs = "3,Fish,2020-03-03,cod\n", "3,Birds,2019-03-03,tern\n", "3,Crabs,2018-03-03,edible\n"
	bad := func(row string) string { return strings.Replace(row, "-03,", "-33,", 1) }
	for i, c := range []struct {
		rows  string
		flags []string
		exit  int
		says  string
	}{
		{birds + fish, nil, 0, "0 added, 0 replaced, 2 unchanged"},
		{birds + fish, []string{"--id", "id"}, 0, "0 added, 0 replaced, 2 unchanged"},
		{birds, nil, 0, "0 added, 0 replaced, 1 unchanged"},
		{bad(fish) + birds, []string{"--sync"}, exitFailure, "0 added, 0 replaced, 1 unchanged"},
		{crabs + birds + fish, []string{"--sync"}, 0, "1 added, 0 replaced, 2 unchanged"},
		{bad(crabs) + birds + fish, []string{"--sync"}, exitFailure, "0 added, 0 replaced, 2 unchanged"},
		{crabs + birds + bad(fish), []string{"--sync"}, exitFailure, "1 added, 0 replaced, 1 unchanged"},
		{crabs + birds + strings.Replace(fish, "cod", "cod, young", 1), []string{"--sync"}, exitFailure, "1 added, 0 replaced, 1 unchanged"},
	} {
		source := fmt.Sprint("s", i)
		flags := []string{"import", "--source", source, "--id-prefix", source + "-"}
		o.expect(0, "2 added", append(flags, o.file("log", "id,collection,date,name\n"+fish+birds))...)
		before := o.versions(source)
		o.expect(c.exit, c.says, append(slices.Concat(flags, c.flags), o.file("log", "id,collection,date,name\n"+c.rows))...)
		o.keeps(source, before)
	}

	// A number in a ragged row is no claim to the record with that id.
	o.expect(0, "2 added", "import", "--source", "t", o.file("log", "id,collection,date,name,n\n3,Fish,2020,cod,1\n9,Fish,2020,ling,3\n"))
	o.expect(exitFailure, "0 added, 1 replaced", "import", "--source", "t", o.file("log", "id,collection,date,name,n\n3,Birds,2020,cod,1\n9,Fish,2020,ling, young,3\n"))

	// A Feature's collection is not stored, so only an equal row shows whose a record is.
	feature := func(collection, date string) string {
		return fmt.Sprintf(`{"type":"Feature","id":"f","collection":%q,"geometry":null,"properties":{"datetime":"%sT00:00:00Z"}}`+"\n", collection, date)
	}
	o.expect(0, "1 added", "import", "--source", "u", o.file("log", feature("Fish", "2020-03-03")))
	before := o.versions("u")
	o.expect(exitFailure, "the bad row on line 2", "import", "--source", "u", o.file("log", feature("Birds", "2019-03-03")+feature("Fish", "2020-03-33")))
	o.keeps("u", before)
}
