package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/cluster/clustertest"
)

func TestRowsOfOneIDInSeveralCollectionsKeepTheirRecords(t *testing.T) {
	t.Parallel()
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
}
