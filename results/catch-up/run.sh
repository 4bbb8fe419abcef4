#!/bin/bash
# One machine's part in a sale during which nodes return, wake, are replaced and move.
# Start it on seven machines at once, with the same arguments but for the first.
#
#   run.sh NUMBER VERDICT DATA RESULTS BEGIN RATE HOSTS FAULT...
#
# HOSTS has seven names, with commas: five servers, a spare for the moves, and the generator.
# NUMBER is this machine's place among them, from 1. BEGIN is when the warm-up begins, in Unix
# seconds; leave a minute for stocking. A FAULT is AT:KIND:SECONDS:NUMBER, such as 25:return:15:3,
# and the last is AT:end. The kinds are return, wake, replace and moves, whose NUMBER must be 6.
# The first moves all go to the spare. In later ones, every node receives.
#
# Afterwards: cat */faults.jsonl | sort >all.jsonl; gunzip sale.json.gz; verdict bench impact all.jsonl sale.json
set -u
number=$1 verdict=$2 data=$3 results=$4 begin=$5 rate=$6
IFS=, read -ra hosts <<<"$7"
faults=("${@:8}")
self=${hosts[number - 1]}
end=${faults[-1]%%:*}
keys=2000000
settle=8 # seconds after catching up, in which leaders move back
mkdir -p "$results"

servers() { printf "%s:$1," "${hosts[@]:0:5}" | sed 's/,$//'; }
now() { date -u +%FT%T.%3NZ; }
wait_until() { while (($(date +%s) < begin + $1)); do sleep 0.05; done; }
wait_ready() { until curl -sf -o /dev/null "http://$self:7600/readyz" || (($(date +%s) > begin + end)); do sleep 0.1; done; }

serve() {
	"$verdict" serve --insecure --name "n$number" --data "$data" --addr 0.0.0.0:7400 --peer 0.0.0.0:7500 \
		--admin 0.0.0.0:7600 --advertise-addr "$self:7400" --advertise-peer "$self:7500" "$@" 2>>"$results/node.log" &
	node=$!
}

strike() {
	local kind=$1 seconds=$2 start undone target=()
	if [[ -z $node ]]; then
		serve --join "$(servers 7500)"
		wait_ready
		target=(--to n6)
	fi
	start=$(now)
	case $kind in
	return | replace) kill -KILL "$node" ;;
	wake) kill -STOP "$node" ;;
	esac
	[[ $kind == replace ]] && rm -rf "$data"
	sleep "$seconds"
	undone=$(now)
	case $kind in
	return | replace) serve --join "$(servers 7500)" ;;
	wake) kill -CONT "$node" ;;
	moves) "$verdict" move --all "${target[@]}" --addr "$(servers 7400)" >>"$results/moves.txt" 2>&1 ;;
	esac
	wait_ready
	printf '{"start":"%s","kind":"%s","end":"%s","caught_up":"%s","settled":"%s"}\n' "$start" "$kind=${seconds}s" \
		"$undone" "$(now)" "$(date -u -d "+$settle seconds" +%FT%T.%3NZ)" >>"$results/faults.jsonl"
}

# Lost packets stall a connection with no fault of Verdict's, so note when TCP sends any again.
while (($(date +%s) < begin + end)); do
	echo "$(now) $(awk '/^Tcp: [0-9]/ {print $13}' /proc/net/snmp)"
	sleep 0.2
done >"$results/retransmits.txt" &

if ((number == 7)); then
	until "$verdict" init --addr "${hosts[0]}:7400" --nodes "$(servers 7500)"; do sleep 1; done
	"$verdict" bench --until-served --json --addr "$(servers 7400)" --keys $keys --rate "$rate" --warmup 10s \
		--duration $((end - 10))s --start-at "$(date -u -d "@$begin" +%FT%TZ)" 2>"$results/sale.log" | gzip >"$results/sale.json.gz"
	exit
fi

rm -rf "$data"
node=
((number <= 5)) && serve
for fault in "${faults[@]}"; do
	IFS=: read -r at kind seconds victim <<<"$fault"
	if [[ $victim == "$number" ]]; then
		wait_until "$at"
		strike "$kind" "$seconds"
	fi
done
wait_until $((end + 20))
curl -s "http://$self:7600/metrics" | grep -E 'catch-up|snapshot' >"$results/metrics.txt"
[[ -z $node ]] || kill -KILL "$node"
