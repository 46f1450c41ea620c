package command

import "testing"

func TestASearchThatIsNotUTF8IsRefused(t *testing.T) {
	for _, args := range [][]string{{"caf\xe9"}, {"--keyword", "caf\xe9"}, {"--where", "place <> 'caf\xe9'"}} {
		wantFailure(t, exitUsage, "UTF-8", append([]string{"search", "--url", "http://127.0.0.1:1"}, args...)...)
	}
}
