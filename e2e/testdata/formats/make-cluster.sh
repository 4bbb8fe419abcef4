#!/usr/bin/env bash
# Usage: make-cluster.sh COMMIT FORMAT
# Writes FORMAT-cluster.zip here, with the folders of five nodes that COMMIT ran until all were killed.
# It needs git's history, redis-cli, python3, and the ports 7401 to 7605.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill -9; rm -rf "$work"' EXIT
mkdir "$work/source" "$work/out"
git -C "$here/../../.." archive "$1" | tar -x -C "$work/source"
go build -C "$work/source" -trimpath -o "$work/verdict" ./cmd/verdict
cd "$work/out"
for n in 1 2 3 4 5; do
	../verdict serve --name "n$n" --data "n$n" --addr "127.0.0.1:740$n" --peer "127.0.0.1:750$n" --admin "127.0.0.1:760$n" 2>"../n$n.log" &
done
until ../verdict init --addr 127.0.0.1:7401 --groups 2 --nodes "$(echo 127.0.0.1:750{1..5} | tr ' ' ,)"; do sleep 0.2; done
for seat in {1..100}; do
	until [[ $(redis-cli -p 7401 SET "seat$seat" "buyer$seat") == OK ]]; do sleep 0.2; done
done
jobs -p | xargs kill -9
wait || true
python3 -m zipfile -c "$here/$2-cluster.zip" n{1..5}
