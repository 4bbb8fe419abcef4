#!/usr/bin/env bash
# Runs each target for overload and lost machines several times, and prints a line for each:
# in how many runs it was met, and the figures of a run that missed, or else of the last.
#
#   compare/overload.sh VERDICT [RUNS [PATTERN]]
#
# PATTERN chooses cases by name; with 0 runs they are listed. It is meant for 32 cores. Variables:
#   NODE_CORES  that all nodes share under overload (4)
#   BASELINE    an earlier verdict; the capacity is the higher of the two builds' closed loops
#   FLAGS       further flags for 'verdict bench faults', such as --record
set -uo pipefail
verdict=$1 runs=${2:-10} pattern=${3:-.}
read -ra extra <<<"${FLAGS:-}"
common=(--warmup 2s --usual 2s --count 1 --settle 1s --keys 50000)
shared=(--node-cores "${NODE_CORES:-4}")
declare -A capacities
status=0

faults() { "$verdict" bench faults "${common[@]}" "$@" 2>/dev/null | grep -v '^ms,' | tr -s ' '; }

# closed FLAG... prints the rate of a closed loop.
closed() {
	for build in "$verdict" ${BASELINE:+"$BASELINE"}; do
		faults closed=2s --server "$build" --generator "$build" "$@" | grep -o '[0-9,]* ops/s' | tr -dc '0-9\n'
	done | sort -n | tail -1
}

# check NAME KIND FLAG... runs one case.
check() {
	local name=$1 met=0 shown='' row
	shift
	[[ $name =~ $pattern ]] || return 0
	for ((run = 0; run < runs; run++)); do
		row=$(faults "$@" "${extra[@]}")
		if [[ $row == *' met'* ]]; then
			((++met > run)) && shown=$row
		else
			shown=${row:-'- - - - - - - - VOID'} status=1
		fi
	done
	echo "$name: $met/$runs $(cut -d' ' -f4-6,8- <<<"$shown" | sed -E 's/never\/never |- //g; s/ of capacity; slowest verdict [^;]*; after elections//
		s/\(the generator was (.*) behind\)/(lag \1)/; s/ of [0-9]+ caught commit/ caught/; s/usual again after/again/')"
}

# relative NAME KIND FLAG... is check for a load that is a multiple of the capacity with those flags.
relative() {
	local name=$1 kind
	read -ra kind <<<"$2"
	shift 2
	if [[ $name =~ $pattern && $runs -gt 0 && -z ${capacities[$*]:-} ]]; then
		capacities[$*]=$(closed "$@")
	fi
	check "$name C=${capacities[$*]:-}" "${kind[@]}" --capacity "${capacities[$*]:-0}" "$@"
}

for clients in 4 200; do
	small=("${shared[@]}" --clients "$clients")
	for fault in kill freeze; do
		for times in 3 10; do
			relative "surge-${times}C-$fault-${clients}c-384B" "overload-$fault --overload $times" "${small[@]}"
			relative "surge-${times}C-$fault-${clients}c-16K" "overload-$fault --overload $times" "${small[@]}" --value-size 16384 --keys 5000
		done
	done
	for fault in kill freeze cut; do
		relative "busy-$fault-${clients}c" "busy-$fault" "${small[@]}"
	done
done
for kind in busy busy-kill busy-freeze busy-cut; do
	relative "$kind-syncs" "$kind" "${shared[@]}" --clients 4 --sync-delay 50ms
	relative "$kind-zones" "$kind" "${shared[@]}" --clients 4 --zone-round-trip 20ms
done
check backlog-20000 backlog "${shared[@]}"
check backlog-100000 backlog "${shared[@]}" --backlog-writes 100000
check backlog-64K backlog "${shared[@]}" --backlog-writes 4000 --backlog-size 65536
for kind in kill freeze cut cut-zone half-cpu slow-disk lossy narrow; do
	relative "half-$kind" "$kind" --cores-each 2
done
for kind in storm storm-plain flood; do
	check "$kind" "$kind" "${shared[@]}"
done
for kind in commands-kill commands-freeze; do
	check "$kind" "$kind"
done
exit "$status"
