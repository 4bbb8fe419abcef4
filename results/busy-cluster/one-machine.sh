#!/usr/bin/env bash
# Load, faults and surges. These jobs need one quiet machine with 32 cores, root and iproute2.
#
#     one-machine.sh DRIVER BINARY JOB...
#
# BINARY is measured, with its own bench and client. DRIVER is a current build, which inflicts the faults.
set -u
driver=$(realpath "$1") verdict=$(realpath "$2")
shift 2
fleet=$(dirname "$0")/../one-machine-fails/fleet.py
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
printf '#!/bin/sh\nGOMAXPROCS=1 exec taskset -c 0-4 %s "$@"\n' "$verdict" >"$dir/small"
chmod +x "$dir/small"

# faults ARGUMENT... prints the rows of `verdict bench faults`, and each fault's slowest write.
faults() {
	rm -f "$dir/out.json"
	taskset -c "${cores:-0-31}" "$driver" bench faults --server "$verdict" --generator "$verdict" --out "$dir/out.json" "$@" 2>"$dir/log" |
		tail -n +2 | tr -s ' '
	python3 -c '
import json, sys
for row in json.load(open(sys.argv[1])):
    if len(row.get("faults", [])) > 1:
        print(" ", row["kind"], *("%.0f" % (f["slowest_ms"]["write"] or -1) for f in row["faults"]))' "$dir/out.json" 2>/dev/null || tail -n 1 "$dir/log"
}

# sale GROUPS KILL_AFTER FLAG... runs one sale on five fresh nodes, and kills the leader of group 0 unless KILL_AFTER is 0.
sale() {
	"$verdict" local --dir "$dir/cluster" --groups "$1" --base-port 0 -- --retention 30s >/dev/null 2>&1 &
	local cluster=$!
	while [ ! -e "$dir/cluster/cluster.json" ]; do sleep 0.1; done
	if [ "$2" != 0 ]; then
		leader=$(grep -l 'elected leader" group=0 ' "$dir"/cluster/n?.log | head -n 1)
		pid=$(python3 -c 'import json, sys; print(next(n["pid"] for n in json.load(open(sys.argv[1]))["nodes"] if n["name"] == sys.argv[2]))' \
			"$dir/cluster/cluster.json" "$(basename "$leader" .log)")
		(sleep "$2" && kill -9 "$pid") &
	fi
	"$verdict" bench --local "$dir/cluster" "${@:3}" 2>/dev/null | grep -E '^(done|not|failed|unknown|wrong|read  |write |writes|first)' | tr -s ' '
	echo "elections after the founding: $(cat "$dir"/cluster/n?.log | grep 'elected leader' | grep -v 'term=2 ' | grep -o 'predecessor=.*' | sort | uniq -c | xargs)"
	kill $cluster
	wait
	rm -rf "$dir/cluster"
}

half=(--rate 700000 --keys 1000000 --warmup 5s --usual 6s --settle 4s)
for job; do
	echo "== $job"
	case $job in
	closed) sale 64 0 --keys 5000000 --rate 0 --in-flight 60000 --duration 25s ;;
	hot-kill) sale 1 2.5 --keys 20000 --reads-per-write 0 --rate 200000 --warmup 0s --duration 4s ;;
	backlog) faults backlog ;;
	pending) faults pending ;;
	fleet-starts) for _ in 1 2 3 4; do "$fleet" "$verdict" --limit 10 --idle 0 | sed 's/.*: the founding//' | xargs; done ;;
	fleet-sale) "$fleet" "$verdict" --ask 0 --idle 3 --rate 30000 | grep -E 'idle for|elections|^(done|write settled)' | tr -s ' ' ;;
	lost) faults kill=1s freeze=1s cut=1s --count 5 "${half[@]}" ;;
	surge) cores=5-31 faults overload-kill --capacity 600000 --keys 100000 --server "$dir/small" ;;
	surge-recorded) cores=5-31 faults overload-kill --capacity 600000 --keys 100000 --server "$dir/small" --record; grep -E "history passed|VIOLATED" "$dir/log" ;;
	zones) faults zones=300s --rate 300000 --keys 1000000 --warmup 5s --usual 2s --settle 1s ;;
	other-losses) faults power-off=1s cut-out=1s cut-in=1s cut-clients=1s second=1s --count 2 "${half[@]}" ;;
	slow) faults delay=3s narrow=3s lossy=3s slow-disk=3s throttle=3s --count 2 "${half[@]}" ;;
	back) faults return=15s wake --count 1 "${half[@]}" && faults cut-off seat-maps --count 1 --settle 1s ;;
	esac
done
