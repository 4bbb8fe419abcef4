#!/bin/bash
# One machine's part in a sale on several. Faults are inflicted by other means, and
# 'verdict bench impact' then reads the generators' results.
#
#   machine.sh serve VERDICT SERVERS SELF DATA [FLAG...]
#   machine.sh stock VERDICT SERVERS PART KEYS
#   machine.sh sale  VERDICT SERVERS PART KEYS RATE BEGIN SECONDS [FLAG...] >sale.json
#   machine.sh throttle PID SECONDS
#
# SERVERS has the servers' names, with commas. PART is a generator's, as in 1/2; the
# first also founds the cluster. RATE is that generator's own. BEGIN is when its
# 10 s of warm-up begin, in Unix seconds.
set -eu
job=$1 verdict=$2 servers=$3
addresses() { echo "${servers//,/:$1,}:$1"; }

case $job in
serve)
	exec "$verdict" serve --insecure --name "$4" --data "$5" --addr 0.0.0.0:7400 --peer 0.0.0.0:7500 --admin 0.0.0.0:7600 \
		--advertise-addr "$4:7400" --advertise-peer "$4:7500" --join "$(addresses 7500)" "${@:6}"
	;;
stock)
	if [[ $4 == 1/* ]]; then
		until "$verdict" init --addr "${servers%%,*}:7400" --nodes "$(addresses 7500)"; do sleep 1; done
	fi
	until curl -sf -o /dev/null "http://${servers%%,*}:7600/readyz"; do sleep 0.2; done
	exec "$verdict" bench --addr "$(addresses 7400)" --part "$4" --keys "$5" --duration 0
	;;
sale)
	exec "$verdict" bench --until-served --json --stocked --addr "$(addresses 7400)" --part "$4" --keys "$5" --rate "$6" \
		--start-at "$(date -u -d "@$7" +%FT%TZ)" --warmup 10s --duration "$8s" "${@:9}"
	;;
throttle) # stopped for 70 ms of every 100
	for _ in $(seq $(($3 * 10))); do
		kill -STOP "$2" && sleep 0.069
		kill -CONT "$2" && sleep 0.029
	done
	;;
esac
