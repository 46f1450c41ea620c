# shellcheck shell=bash
# Builds the programs that a step runs. .ci/run builds them all beforehand, in $PREBUILT, and a step then only links to them.
# One build writes up to 400 MB, which would stall the syncs of the nodes that other lanes are timing.

# build_current FOLDER builds tidewater and tidebench.
build_current() {
	if [[ -v PREBUILT ]]; then ln "$PREBUILT"/{tidewater,tidebench} "$1"; else go build -o "$1/" ./cmd/tidewater ./cmd/tidebench; fi
}

# build_release PROGRAM [VERSION, by default 0.3.0] builds a release from which an alliance must upgrade one node at a time. It needs the history.
build_release() {
	local -A commits=([0.3.0]=551b8b8 [0.4.0]=96bfe3b)
	local source version=${2:-0.3.0}
	if [[ -v PREBUILT ]]; then
		ln "$PREBUILT/$version" "$1"
		return
	fi
	source=$(mktemp -d)
	git archive "${commits[$version]}" | tar -x -C "$source" && go build -C "$source" -o "$1" ./cmd/tidewater || return
	rm -rf "$source"
}

# prebuild FOLDER fills a new folder for $PREBUILT, and waits until the disk has stored it.
prebuild() {
	mkdir "$1" && build_current "$1" && build_release "$1/0.3.0" 0.3.0 && build_release "$1/0.4.0" 0.4.0 && .ci/later/build "$1/later" && sync
}
