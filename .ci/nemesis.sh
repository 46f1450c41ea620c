# shellcheck shell=bash
# Sourced by a script that runs "${nemesis[@]}", with partitions where this machine allows them. The programs are in $work.
source .ci/build-release.sh
work=$(mktemp -d)
build_current "$work"
trap 'echo "the history and the folders of the nodes are in $work"' ERR

if [[ $EUID == 0 ]] && ! { command -v nft && command -v ip; } >/dev/null; then
	apt-get update -qq
	DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends nftables iproute2 >/dev/null
fi
nemesis=("$work/tidebench" nemesis)
if command -v nft >/dev/null && unshare --net ip link set lo up 2>/dev/null; then
	nemesis=(unshare --net sh -c 'ip link set lo up && exec "$@"' - "${nemesis[@]}" --partitions)
else
	echo "SKIPPED: the partitions of $0, which need root, nft and ip"
fi
