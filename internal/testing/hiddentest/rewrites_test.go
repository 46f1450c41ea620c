package hiddentest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func TestNoRewritePublishesARecordUnasked(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	var c *clustertest.Cluster
	for name, test := range map[string]func(node){
		"other ids": otherIDs, "no source": leavingASource, "an edited copy": editedCopy, "marks and members": marksAndMembers, "measurements": measurements,
		"a file that is refused": unreadFile, "a boat's source": func(shore node) { boatsSource(nodeOf(shore.t, c, 1), shore) },
	} {
		t.Run(name, func(t *testing.T) {
			c = clustertest.Start(t, 2) // their tables have rows in common, by which a guard would pass from one to the next
			test(nodeOf(t, c, 0))
		})
	}
}

func titled(id, more string) string {
	return fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2024-05-01T00:00:00Z","title":%[1]q%s}}`+"\n", id, more)
}

func otherIDs(n node) {
	const header = "id,tag,date,lat,lon,title\n"
	sync := func(code int, says, rows string, flags ...string) {
		n.t.Helper()
		n.load(code, says, append(flags, "--source", "ids", "--sync", "--whole", "--delete-many", n.file("t.csv", header+rows))...)
	}
	const rows = "i1,red," + place + ",nest\ni2,blue," + place + ",pier\n"
	sync(0, "", rows, "--id-prefix", "old-")
	n.patch("old-i1", "tidewater:visibility", "own")
	for _, flags := range [][]string{nil, {"--id-prefix", "new-"}, {"--id", "tag"}} {
		sync(0, "Held back", rows, flags...)
		sync(0, "", strings.Replace(rows, "nest", "nests", 1), flags...)
		n.shows("ids")
	}
	sync(0, "", "i2,blue,"+place+",pier\ni3,red,"+place+",dune\n", "--id-prefix", "old-")
	n.publish("ids")
	n.shows("ids", "dune", "pier")
}

func leavingASource(n node) {
	n.load(0, "", "--source", "left", "--visibility", "own", "--embargo-until", "2090-01-01", n.file("t.csv", "id,date,lat,lon\nl1,"+place+"\n"))
	var many strings.Builder
	for i := range 10_000 {
		many.WriteString(titled(fmt.Sprint("many", i), ""))
	}
	for _, more := range []string{"", `,"tidewater:source":"other"`, `,"tidewater:visibility":"members"`} {
		n.write(http.StatusConflict, http.MethodPut, "/items/l1", titled("l1", more))
		n.write(http.StatusConflict, http.MethodPost, "/bulk", many.String()+titled("l1", more))
	}
	n.write(http.StatusOK, http.MethodPut, "/items/l1", titled("l1", `,"tidewater:source":"left"`))
	n.shows("left")
	n.write(http.StatusOK, http.MethodPut, "/items/l1", titled("l1", `,"tidewater:source":"other","tidewater:visibility":"public","tidewater:embargo_until":"2020-01-01"`))
	n.shows("other", "l1")
}

func editedCopy(n node) {
	file := n.file("t.csv", "id,date,lat,lon,title\nPUT,"+place+",nest\nPATCH,"+place+",den\nc3,"+place+",pier\n")
	n.load(0, "", "--source", "copy", "--visibility", "members", file)
	for _, method := range []string{http.MethodPut, http.MethodPatch} {
		n.patch(method, "tidewater:visibility", "own")
		read := n.write(http.StatusOK, http.MethodGet, "/items/"+method, "")
		n.write(http.StatusOK, method, "/items/"+method, strings.Replace(read, `"own"`, `"members"`, 1))
	}
	n.load(0, "", "--source", "copy", "--visibility", "public", file)
	n.shows("copy", "pier")
}

func marksAndMembers(n node) {
	const source = `,"tidewater:source":"marks"`
	n.load(0, "", "--source", "marks", n.file("t.csv", "id,date,lat,lon,title,tidewater:own_visibility,tidewater:own_embargo_until\n"+
		"k1,"+place+",nest,own,\nk2,"+place+",core,,2090-01-01\nk3,"+place+",pier,,\n"))
	n.write(http.StatusBadRequest, http.MethodPatch, "/items/k3", `{"properties":{"tidewater:visibility":null,"tidewater:visibility":"own"}}`)
	for _, wish := range []string{
		`"tidewater":{"visibility":"own"}`, `"tidewater":{"embargo_until":"2090-01-01"}`, `"notes":[{"Tidewater_Visibility":"own"}]`, `"tidwater_visibility":"Own"`,
	} {
		n.write(http.StatusBadRequest, http.MethodPost, "/bulk", titled("k4", source+","+wish))
		n.write(http.StatusBadRequest, http.MethodPatch, "/items/k3", `{"properties":{`+wish+`}}`)
	}
	n.shows("marks", "pier")
}

func measurements(n node) {
	n.load(0, "", "--source", "dives", n.file("t.csv", "id,date,lat,lon,title,midwater_visibility,Dive water visibility,High tide water visibility,Tidewater visibility\n"+
		"d1,"+place+",dive,good,5 m,poor,2 m\n"))
	n.write(http.StatusOK, http.MethodPost, "/bulk", titled("d2", `,"tidewater:source":"dives","midwater":{"visibility":"good"}`))
	n.shows("dives", "d2", "dive")
}

func boatsSource(boat, shore node) {
	forward := func(records string) {
		boat.write(http.StatusOK, http.MethodPost, "/bulk", records)
		clustertest.MustRun(boat.t, "forward", "--dir", boat.folder, "--to", shore.URL, "--token", shore.Token)
	}
	forward(titled("nest", ""))
	source := gjson.Get(shore.write(http.StatusOK, http.MethodGet, "/items/nest", ""), "properties.tidewater:source").Str
	shore.load(0, "", "--source", source, "--append", "--visibility", "own", shore.file("t.csv", "id,date,lat,lon\nnote,"+place+"\n"))
	forward(titled("nest", `,"eggs":3`) + titled("later", `,"tidewater:visibility":"public"`) + titled("den", `,"tidewater:visibility":"members"`))
	shore.shows(source)
	var rows string
	for _, id := range []string{"nest", "later", "den"} {
		rows += strings.TrimSpace(shore.write(http.StatusOK, http.MethodGet, "/items/"+id, "")) + "\n"
	}
	shore.load(0, "", "--source", source, "--append", "--replace", "--visibility", "public", shore.file("t.ndjson", rows))
	shore.shows(source, "later", "nest")
}

func unreadFile(n node) {
	n.load(0, "", "--source", "unread", n.file("t.csv", "id,date,lat,lon\nu1,"+place+"\n"))
	n.load(1, "", "--source", "unread", "--visibility", "own", n.file("t.csv", "id,date,lat,lon\nu1,03/04/2024,37,-76\n"))
	n.shows("unread")
}

func TestAppendUnderOtherIDsPublishesNoCopy(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	n := nodeOf(t, clustertest.Start(t, 1), 0)
	file := n.file("t.csv", "id,date,lat,lon,title\na,"+place+",nest\n")
	n.load(0, "", "--source", "parts", "--id-prefix", "old-", file)
	n.patch("old-a", "tidewater:visibility", "own")
	for _, flags := range [][]string{nil, {"--id-prefix", "new-"}, {"--id", "id"}, {"--id", "none"}} {
		n.load(0, "", append(flags, "--source", "parts", "--append", file)...)
		n.shows("parts")
	}
	n.load(0, "", "--source", "parts", "--id-prefix", "new-", "--append", n.file("u.csv", "id,date,lat,lon,title\nb,"+place+",pier\n"))
	n.publish("parts", "pier")
	n.shows("parts", "pier")
}
