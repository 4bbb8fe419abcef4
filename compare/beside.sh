#!/usr/bin/env bash
# compare/beside.sh VERDICT JOB [FLAG...]: one sale of `verdict bench FLAG...` on five fresh nodes, with a job beside it.
# JOB is none, archive, or show, which loads 20,000 seats and deletes them again and again. It prints one line.
# The archive is on the nodes' disk, or under $ARCHIVE_IN. Its loss is the age of each stored cut just before the next.
set -euo pipefail
verdict=$1 job=$2
shift 2
work=$(mktemp -d)
archive=$(mktemp -d -p "${ARCHIVE_IN:-$work}")
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$archive" "$work"' EXIT

"$verdict" local --dir "$work/cluster" >/dev/null &
until [[ -e $work/cluster/cluster.json ]]; do sleep 0.1; done
sale=("$verdict" bench --local "$work/cluster" --warmup 3s --drain 3s --json "$@")
"${sale[@]}" --duration 0 >/dev/null 2>&1

touch "$work/log"
case $job in
archive)
	"$verdict" archive "$archive" --json 2>"$work/errors" > >(while read -r cut; do echo "{\"stored\": $EPOCHREALTIME, \"cut\": $cut}"; done >"$work/log") &
	until [[ -s $work/log ]]; do sleep 0.1; done
	;;
show)
	seq 20000 | awk 'BEGIN { print "key,value" } { print "{gig:" int($1 / 2000) "}:" $1 ",free" }' >"$work/show.csv"
	while "$verdict" load "$work/show.csv" --again --json && "$verdict" delete --match '{gig:*' --yes --json; do :; done >"$work/log" 2>"$work/errors" &
	;;
esac
"${sale[@]}" --stocked >"$work/sale" 2>"$work/progress" || tail -n 3 "$work/progress"

[[ ! -s $work/errors ]] || grep -v "took a base\|keys" "$work/errors" | cut -c 1-200 | head -n 2 || true
python3 - "$job" "$work" <<'END'
import datetime, json, statistics, sys

job, work = sys.argv[1:]
sale = json.load(open(f"{work}/sale"))
log = [json.loads(line) for line in open(f"{work}/log") if line.endswith("\n")]
total = sale["total"]
print(job, f"writes/s {sale['writes_per_s']:.0f} write {total['settle']['p50_ms']}/{total['settle']['p99_ms']} ms", f"not-applied {total['not_applied']}", end=" ")
if job == "archive":
    start = datetime.datetime.fromisoformat(sale["start"]).timestamp()
    pairs = [(a["cut"], b) for a, b in zip(log, log[1:]) if start < b["stored"] < start + sale["duration_ns"] / 1e9]
    for name, values in {
        "loss": [b["stored"] - cut["asked_ms"] / 1e3 for cut, b in pairs],
        "apart": [(b["cut"]["asked_ms"] - cut["asked_ms"]) / 1e3 for cut, b in pairs],
        "finding": [(cut["found_ms"] - cut["asked_ms"]) / 1e3 for cut, _ in pairs],
    }.items():
        print(f"{name} {statistics.median(values):.3f}/{max(values):.3f} s", end=" ")
if job == "show":
    print("keys", sum(line.get("written", 0) + line.get("deleted", 0) for line in log), end="")
print()
END
