package guidetest

import (
	"strings"
	"testing"
)

// beforeTheLoss has a founder save its secrets and make a backup while it is alone. Two others then join, and it takes another write.
const beforeTheLoss = `
trap 'kill $(jobs -p); wait' EXIT
at="--url http://127.0.0.1:7700"
load() {
  printf 'id,date,title\n%s,2024-06-01,gulfweed\n' "$1" >"$1.csv"
  tidewater import $at --token-file harbor/write.token --visibility public --retry-for 60s "$1.csv"
}
tidewater node init --dir harbor --archive harbor --addr 127.0.0.1:7701 --listen 127.0.0.1:7700
echo gulfweed,sargassum >harbor/words.csv
echo 'thesaurus = "words.csv"' >>harbor/tidewater.toml
tidewater steward init --dir steward
alliance=$(tidewater steward found --dir steward --name Bay harbor/card.json | awk 'END {print $NF}')
cp steward/roster.pem harbor/
tidewater serve --dir harbor 2>harbor/log &
until tidewater status $at; do sleep 0.2; done
load kept
mkdir safe && cp -p harbor/node.key harbor/write.token safe/
tidewater backup --dir harbor --into backups
join() {
  tidewater node init --dir $1 --archive $1 --addr 127.0.0.1:$2 --listen 127.0.0.1:$3 --alliance $alliance
  tidewater steward admit --dir steward $at $1/card.json
  cp steward/roster.pem $1/
  tidewater serve --dir $1 2>$1/log &
  until tidewater status --url http://127.0.0.1:$3; do sleep 0.2; done
}
join north 7703 7702
join south 7705 7704
until tidewater search gulfweed --url http://127.0.0.1:7704 | grep kept; do sleep 0.2; done
load lost
old=$(cat harbor/pid)
kill -9 $old; wait $old || true
rm -r harbor
`

func TestTheRecipeForALostMachine(t *testing.T) {
	t.Parallel()
	recipe := commandsOf(t, "backup.md", "### A lost machine")
	_, output := runScript(t, beforeTheLoss+recipe[0]+recipe[1]+`
until tidewater status $at 2>&1 | grep 'acknowledged write'; do sleep 0.2; done
kill $!; wait $!
`+recipe[2]+`
until grep writes_lost harbor/log; do sleep 0.2; done
until tidewater search sargassum --synonyms $at >found && grep kept found; do sleep 0.2; done
test -z "$(grep lost found)"
tidewater status $at
`)
	for _, want := range []string{"Took from the backup: words.csv, tidewater.toml", "It gives up the writes after", "of 3 members"} {
		if !strings.Contains(output, want) || strings.Contains(output, "writes_lost=0") {
			t.Errorf("no %q, or no lost write, in:\n%s", want, output)
		}
	}
}
