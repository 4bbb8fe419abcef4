#!/usr/bin/env bash
# Usage: make.sh COMMIT
# Writes FORMAT.zip here, with a killed node's folder and a backup, as COMMIT writes them.
# It needs git's history, redis-cli, python3, and the ports 7400, 7500 and 7600.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -rf "$work"' EXIT
mkdir "$work/source" "$work/out"
git -C "$here/../../.." archive "$1" | tar -x -C "$work/source"

# The only change to the release: it takes snapshots after a short log, so that the folder is small.
sed -i 's/DefaultLogBudget = .*/DefaultLogBudget = 512 << 10/' "$(grep -rl --include='*.go' 'DefaultLogBudget = ' "$work/source")"
go build -C "$work/source" -trimpath -o "$work/verdict" ./cmd/verdict
cd "$work/out"
format=$(../verdict version | grep -oP '(levels \d+ to|log format) \K\d+' | sed -n 1p)
cli() { redis-cli -p 7400 "$@"; }
../verdict serve --data folder 2>../log &
node=$!
until ../verdict init --groups 2; do sleep 0.2; done
until [[ $(cli SET '{a}padding' '') == OK ]]; do sleep 0.2; done

new_id() {
	python3 -c 'import time, os, uuid; b = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10)); b[6], b[8] = 0x70, 0x80; print(uuid.UUID(bytes=bytes(b)))'
}

# request sends a write with a new ID, and lists that ID in the file "requests".
request() {
	local id
	id=$(new_id)
	[[ $(cli REQ "$id" "$@") == committed* ]]
	echo "$id" >>requests
}

# Each round writes the same things under names of its own. Round 1 ends up in a whole
# snapshot, round 2 in one of changes if the release has those, and round 3 only in the log.
sell() {
	for tag in a b; do
		for seat in $(seq "$2"); do echo "SET {$tag}$1:seat$seat buyer$seat"; done
		echo "SET {$tag}$1:held ann EX 3000000000"
		printf '%s\n' "SET {$tag}$1:binary \"\\xff\\x00\\r\\n\""
		echo "SET {$tag}$1:released bob"
		echo "DEL {$tag}$(($1 - 1)):released"
	done | cli >/dev/null
	request INCR '{a}count'
	if ((format >= 3)); then
		printf '%s\n' MULTI "INCR {b}count" "APPEND {b}rounds $1" EXEC | cli >/dev/null
	fi
	if ((format >= 8)); then
		request RESERVE '{a}pool' "sold$1" 2 PX 3000000000000 LIMIT 100
		request CLAIM '{a}pool' "sold$1"
		request RESERVE '{a}pool' "held$1" 3 PX 3000000000000
		request EVAL "return {redis.call('INCR', KEYS[1]), 'from a script'}" 1 '{a}scripted'
	fi
	if ((format >= 10)); then
		request SET "{a}$1:seat1" eve NX GET # it loses, with a reply that misleads
		request TXN THEN RESERVE '{a}retyped' t 1 PX 9 LIMIT 1 DEL '{a}retyped' SET '{a}retyped' "$1" DEL '{a}retyped'
		request EVAL "redis.call('SET', KEYS[1], math.random(1e9)) return redis.call('COPY', KEYS[1], KEYS[2], 'REPLACE')" 2 '{a}drawn' '{a}copied'
		printf '%s\n' "WATCH {b}absent" MULTI "SETRANGE {b}patched $1 x" EXEC "WATCH {b}absent$1" | cli >/dev/null
		printf 'INCR {b}sequenced\r\nGET {b}sequenced\r\n%.0s' {1..10} | cli --pipe >/dev/null
		id=$(new_id)
		[[ $(cli CANCEL '{a}count' "$id") == not-applied* ]]
		echo "$id" >>cancelled
	fi
	if ((format >= 11)); then
		for member in $(seq 100); do
			echo "SADD {b}set $1:$member"
			echo "HSET {b}hash $1:$member v"
			echo "ZADD {b}ranks $member $1:$member"
			echo "XADD {b}stream $1-$member seat $member"
		done | cli >/dev/null
		printf '%s\n' "SETBIT {b}bits $1 1" "ZUNIONSTORE {b}union 1 {b}ranks" "ZPOPMIN {b}ranks" "XGROUP CREATE {b}stream g$1 0" \
			"XREADGROUP GROUP g$1 worker COUNT 5 STREAMS {b}stream >" "SET {b}cart$1 cart$1 PX 100000" "CART CONFIRM cart$1 {b}cart$1 seat" "CART WAIT cart$1 5000" | cli >/dev/null
	fi
}

# Fills the log until both groups have been saved.
save() {
	local padding
	padding=$(printf '%01000d' 0)
	touch ../mark
	until (($(find folder/snapshots -type f -size +20k -newer ../mark | wc -l) >= 2)); do
		for _ in {1..20}; do printf 'SET {%s}padding %s\n' a "$padding" b "$padding"; done | cli >/dev/null
	done
	sleep 1
}

for tag in a b; do cli SET "{$tag}large" "$(printf '%0100000d' 0)" >/dev/null; done
sell 1 100
save
sell 2 10
save
sell 3 10
../verdict backup backup
kill -9 $node
wait $node || true
python3 -m zipfile -c "$here/$format.zip" ./*
