package command

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/model/about"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestOtherMembersShowHowAnArchiveDescribesItself(t *testing.T) {
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Adjust: func(node int, s *config.Settings) {
		if node == 1 {
			s.About = about.About{Title: `Baía "Azul"`, Description: "Logs\n<b>[x](y)", Contact: "desk@example.org", License: "CC-BY-4.0", Credit: "The Trust"}
		}
	}})
	c.Up()
	shows := func(path, pick, want string) {
		t.Helper()
		clustertest.Eventually(t, path+" to give "+want, func() bool {
			reply, err := http.Get(c.Nodes[0].URL + path)
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			body, _ := io.ReadAll(reply.Body)
			return gjson.GetBytes(body, pick).String() == want
		})
	}
	shows("/collections/a0001", "title", `Baía "Azul"`)
	c.Stop(1)
	shows("/collections/a0001", "description", "Logs\n"+`\<b>\[x](y)`)
	shows("/collections/a0001", "[license,providers.0.name,providers.1.description]", `["CC-BY-4.0","The Trust","Contact: desk@example.org"]`)
	shows("/network", "members.#.about.credit", `["The Trust"]`)
	shows("/collections/a0002", "[title,license,providers]", `["a0002","other"]`)

	file := filepath.Join(c.Folder(1), config.SettingsFile)
	settings, _ := os.ReadFile(file)
	if err := os.WriteFile(file, regexp.MustCompile(`(?m)^(title|description|contact|license|credit) =.*`).ReplaceAll(settings, nil), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Launch(1)
	shows("/collections/a0001", "[title,license,providers]", `["a0001","other"]`)
}

func TestStemAndNearReachOtherMembers(t *testing.T) {
	c := clustertest.Start(t, 3)
	line := `{"type":"Feature","id":"1","geometry":{"type":"Point","coordinates":[-76.5,39.1]},"properties":{"datetime":"2020-01-01T00:00:00Z","title":"Oil spills flooded marshes"}}`
	clustertest.Write(t, c.Nodes[1], []byte(line))
	c.Settle()
	for args, found := range map[string]bool{
		"flooding": false, "flooding --stem": true, "oil-spill --stem --sort relevance": true, "spill-oil --stem": false,
		"--near -76.5,39 --radius 12km": true, "--near -76.5,39 --radius 11km": false, "marsh --stem --near -76.5,39 --radius 7nmi --within": true,
	} {
		r := clustertest.Run(t, append([]string{"search", "--url", c.Nodes[0].URL, "--deadline", "10s"}, strings.Fields(args)...)...)
		if out := r.Stdout + r.Stderr; strings.Contains(out, "Oil spills") != found || !strings.Contains(out, "Complete") {
			t.Errorf("%s:\n%s", args, out)
		}
	}
}
