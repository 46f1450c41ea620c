# shellcheck shell=bash
# build_release PROGRAM builds the last release, from which an alliance must upgrade one node at a time. It needs the history.
build_release() {
	local source
	source=$(mktemp -d)
	git archive 551b8b8 | tar -x -C "$source"
	go build -C "$source" -o "$1" ./cmd/tidewater
	rm -rf "$source"
}
