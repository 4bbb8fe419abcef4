#!/bin/bash
# Runs one job in which a node is lost, slow or catching up: NEW=BINARY OLD=BINARY run.sh JOB
# It prints the table of 'verdict bench faults', and then each fault's own figures.
set -u
sale="--rate 700000 --keys 1000000 --warmup 5s --settle 4s"

# measure new|old ARGUMENT...
measure() {
	local binary=$NEW work status
	[ "$1" = old ] && binary=$OLD
	work=$(mktemp -d)
	echo "# $1: $2"
	shift
	timeout 300 "$binary" bench faults "$@" --out "$work/out.json" 2>"$work/log"
	status=$?
	if [ $status != 0 ]; then
		echo "exit $status: $(tail -c 300 "$work/log")"
	fi
	case "$*" in
	*--record*) grep -iE 'histor|check|pass' "$work/log" | tail -n 3 | cut -c 1-150 ;;
	esac
	python3 - "$work/out.json" <<'PYTHON'
import json, sys

def show(pair):
    return "/".join("never" if pair[k] is None else "%.0f" % pair[k] for k in ("write", "read"))

for row in json.load(open(sys.argv[1])):
    faults = row.get("faults", [])
    if len(faults) > 1:
        print(row["kind"], "slowest", *(show(f["slowest_ms"]) for f in faults))
        print(row["kind"], "worst99", *(show(f["worst_p99_ms"]) for f in faults))
PYTHON
	rm -rf "$work"
}

case $1 in
loss1) measure new kill=1s freeze=1s power-off=1s $sale --usual 10s --count 5 ;;
loss2) measure new cut=1s cut-out=1s cut-in=1s $sale --usual 10s --count 5 ;;
loss3) measure new cut-clients=1s second=1s $sale --usual 10s --count 5 ;;
slow1) measure new delay=3s narrow=3s lossy=3s $sale --usual 10s --count 3 ;;
slow2) measure new slow-disk=3s throttle=3s cut-off $sale --usual 10s --count 3 ;;
back) measure new return=15s wake $sale --usual 10s --count 2 ;;
pair-old | pair-new) measure "${1#pair-}" freeze=1s delay=3s $sale --usual 5s --count 1 ;;
idle-old | idle-new) measure "${1#idle-}" idle --nodes 320 ;;
quiet-old | quiet-new) measure "${1#quiet-}" quiet=60s zones $sale ;;
overload) measure new overload --capacity 600000 --node-env GOMAXPROCS=1 ;;
*) measure new "$@" ;;
esac
