# shellcheck shell=bash
# Some tests need fixed ports. With the flags "${apart[@]}", `go test` gives each package a network of its own, where that is allowed.
apart=()
if unshare --net ip link set lo up 2>/dev/null; then
	# shellcheck disable=SC2034
	apart=(-exec "unshare --net sh -c 'ip link set lo up && exec \"\$@\"' -")
fi
