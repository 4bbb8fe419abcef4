#!/usr/bin/env bash
# Builds this tree, and runs the audit's plans that fit four cores. See README.md.
# Usage, as root: audit/short.sh EARLIER-BINARY [SEED]
set -euo pipefail
earlier=$(realpath -e "${1:?give the binary of the release before}")
seed=${2:-1}
cd "$(dirname "$0")/.."
dir=$(mktemp -d /dev/shm/audit-short-XXXXXX)
go build -o bin/audit-short/ ./cmd/verdict ./audit

# run REPORT PROXIES PLANS [FLAG]. The exit status goes into the report.
run() {
	local status=0
	bin/audit-short/audit -verdict bin/audit-short/verdict -earlier "$earlier" -dir "$dir" -seed "$seed" -rate 4000 \
		-proxies "$2" -plans "$3" "${@:4}" >"$dir/$1.txt" 2>&1 || status=$?
	echo "exit status $status, with -proxies $2 ${*:4}" >>"$dir/$1.txt"
}

# The seed decides which half goes through a proxy.
run first $((seed % 2)) kills,pauses,disks,moves,drain,unsynced,copies,deposed,replicas,fewer-groups &
run second $((1 - seed % 2)) partitions,replace,jumble-changes,jumble-marks,sleepers,more-groups,moved-together,carts &
wait
run power $((1 - seed % 2)) upgrade,export -unsynced &
run proxy 1 proxy-faults,cold-losses,live-backups &
wait
run overload 0 overload,surge-two-cores
run rush 1 rush,unsynced-snapshots

cat "$dir"/*.txt
echo
grep -h ' elections: ' "$dir"/*.txt || true
echo "The reports are in $dir"
worst=$(sed -n 's/^exit status \([1-9][0-9]*\),.*/\1/p' "$dir"/*.txt | sort -n | head -1)
exit "${worst:-0}"
