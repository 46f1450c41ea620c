package command

import (
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestATokenFileIsReadAsTheNodeReadsIt(t *testing.T) {
	t.Parallel()
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	token := o.file("write.token", "# since May\r\n"+o.node.Token+" # for imports\r\n")
	if r := clustertest.Run(t, "import", "--url", o.node.URL, "--token-file", token, o.file("log", "id,date\na,2020\n")); r.Code != 0 {
		t.Error(r.Stderr)
	}
}
