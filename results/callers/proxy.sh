#!/usr/bin/env bash
# Times each given binary's proxy in turn, in front of a running cluster:
#
#   results/callers/proxy.sh NODE_PORT OLD_VERDICT NEW_VERDICT
#
# It prints pipelined operations for each of the proxy's core-seconds, and a lone GET's median. Replies are not checked.
set -euo pipefail
node=$1 port=7399 count=200000
shift

ticks() { awk '{print $14 + $15}' "/proc/$1/stat"; }
median() { redis-benchmark -p "$1" -c 1 -n 1000 -r 1000000 -t get --csv 2>/dev/null | tail -1 | cut -d'"' -f10; }

for verdict in "$@" "$@" "$@"; do
	"$verdict" proxy --addr "127.0.0.1:$node" --listen "127.0.0.1:$port" 2>/dev/null &
	proxy=$!
	sleep 0.5
	printf '%s:' "$verdict"
	for job in warm:set set get; do
		before=$(ticks $proxy)
		redis-benchmark -p $port -c 16 -P 64 -n $count -r 1000000 -t "${job#*:}" -q >/dev/null 2>&1
		[[ $job = warm:* ]] || printf ' %s %d;' $job $((count * $(getconf CLK_TCK) / ($(ticks $proxy) - before)))
	done
	echo " lone GET $(median $port) ms, at the node $(median "$node") ms"
	kill $proxy
	wait $proxy
done
