package guidetest

import (
	"strings"
	"testing"
)

func TestThePageForEachKindOfMemberRunsAsWritten(t *testing.T) {
	t.Parallel()
	const url = " --url http://127.0.0.1:7700"
	for page, want := range map[string]string{
		"office.md":        "Records: 1.\nComplete: 4 members",
		"forwarding.md":    "petrel-1  Sargassum",
		"large-archive.md": "Loaded 20000 records into survey",
		"portal.md":        `"status":"complete"`,
	} {
		t.Run(page, func(t *testing.T) {
			_, output := runGuide(t, page,
				"tidewater status", "tidewater status"+url, "tidewater search erosion", "tidewater search erosion"+url,
				"tidewater import", "tidewater import"+url, "tidewater count", "tidewater count"+url,
				"node init", "node init --listen 127.0.0.1:7700")
			if !strings.Contains(output, want) {
				t.Errorf("no %q in:\n%s", want, output)
			}
		})
	}
}
