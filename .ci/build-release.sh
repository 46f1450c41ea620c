# shellcheck shell=bash
# Builds the programs that a step runs. .ci/run builds them all beforehand, in $PREBUILT, and a step then only links to them.
# One build writes up to 400 MB, which would stall the syncs of the nodes that other lanes are timing.

# build_current FOLDER builds tidewater and tidebench.
build_current() {
	if [[ -v PREBUILT ]]; then ln "$PREBUILT"/{tidewater,tidebench} "$1"; else go build -o "$1/" ./cmd/tidewater ./cmd/tidebench; fi
}

# build_release PROGRAM builds $RELEASE, from which an alliance must upgrade one node at a time. It needs the history.
: "${RELEASE:=03e6e0d2}" # 0.6.0
build_release() {
	local source
	if [[ -v PREBUILT ]]; then
		ln "$PREBUILT/$RELEASE" "$1"
		return
	fi
	source=$(mktemp -d)
	git archive "$RELEASE" | tar -x -C "$source" && go build -C "$source" -o "$1" ./cmd/tidewater || return
	rm -rf "$source"
}

# prebuild FOLDER fills a new folder for $PREBUILT, and waits until the disk has stored it.
prebuild() {
	local build builds=()
	mkdir "$1" && build_current "$1" || return # first, since the others share most of its libraries
	build_release "$1/$RELEASE" &
	builds+=($!)
	.ci/later/build "$1/later" &
	builds+=($!)
	for build in "${builds[@]}"; do wait "$build" || return; done
	sync
}
