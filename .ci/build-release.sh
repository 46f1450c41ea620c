# shellcheck shell=bash
# build_release PROGRAM [VERSION, by default 0.3.0] builds a release from which an alliance must upgrade one node at a time. It needs the history.
build_release() {
	local -A commits=([0.3.0]=551b8b8 [0.4.0]=96bfe3b)
	local source
	source=$(mktemp -d)
	git archive "${commits[${2:-0.3.0}]}" | tar -x -C "$source"
	go build -C "$source" -o "$1" ./cmd/tidewater
	rm -rf "$source"
}
