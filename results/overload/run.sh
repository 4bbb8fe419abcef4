#!/usr/bin/env bash
# Measures one binary under overload, on a quiet machine with 32 cores. It needs root and iproute2.
#
#     run.sh BINARY CASE...
#
# Small nodes have one thread and one core each. Starved ones have two cores between the five.
set -u
verdict=$(realpath "$1")
shift
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
printf '#!/bin/sh\nGOMAXPROCS=1 exec taskset -c 0-1 %s "$@"\n' "$verdict" >"$dir/starved"
printf '#!/bin/sh\nGOMAXPROCS=1 exec taskset -c 0-4 %s "$@"\n' "$verdict" >"$dir/small"
chmod +x "$dir/starved" "$dir/small"

# faults CORES ARGUMENT... prints the rows of `verdict bench faults`.
faults() {
	taskset -c "$1" "$verdict" bench faults --count 1 --keys 100000 --warmup 1s --usual 2s "${@:2}" 2>/dev/null | tail -n +2 | tr -s ' '
}

# chaos runs kills, pauses and cold starts on starved nodes, at more than they can serve.
chaos() {
	taskset -c 2-31 "$verdict" chaos --dir "$dir/chaos" --nodes 5 --seed 1 --rate 400000 --duration 20s \
		--faults kill,pause,kill-all --expect prompt --share 0 >"$dir/chaos.txt" 2>&1 &
	local pid=$!
	while kill -0 $pid 2>/dev/null; do
		for node in $(pgrep -P $pid -f ' serve '); do taskset -a -p -c 0-1 "$node" >/dev/null 2>&1; done
		sleep 0.02
	done
	grep -i 'prompt\|failed\|undecided' "$dir/chaos.txt" | tr -s ' ' | cut -c1-150 | head -n 4
	grep 'a second' "$dir/chaos.txt" | tail -n 1
	rm -rf "$dir/chaos"
}

for name; do
	echo "== $name"
	case $name in
	capacity) faults 0-31 capacity=3s --capacity 1500000 --max-rate 1650000 ;;
	timeout-30ms) faults 0-31 quiet=2s --rate 1350000 --election-timeout 30ms ;;
	timeout-2s) faults 0-31 quiet=2s --rate 1350000 --election-timeout 2s ;;
	latency) faults 0-31 quiet=2s --rate 700000 ;;
	small) faults 5-31 overload=4s --capacity 600000 --server "$dir/small" ;;
	starved) faults 2-31 overload=4s --capacity 280000 --server "$dir/starved" ;;
	backlog) faults 0-31 backlog ;;
	starved-backlog) faults 2-31 backlog --server "$dir/starved" ;;
	seat-maps) faults 0-31 seat-maps --settle 1s ;;
	chaos) chaos ;;
	esac
done
