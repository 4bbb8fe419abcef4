#!/usr/bin/env bash
# Runs the audit's plans and verdict chaos side by side, one for every three cores. See README.md.
# Usage, as root: audit/wide.sh BINARY EARLIER-BINARY [SEED [PATTERN]]
set -euo pipefail
binary=$(realpath -e "${1:?give the binary to check}")
earlier=$(realpath -e "${2:?give the binary of the release before}")
seed=${3:-$RANDOM}
pattern=${4:-.}
cd "$(dirname "$0")/.."
dir=$(mktemp -d /dev/shm/audit-wide-XXXXXX)
go build -o "$dir/audit" ./audit
cp "$binary" "$dir/verdict"

twin="-twin ${REDIS:-redis-server} -rate 1500"
adapters="-adapters ${CLIENTS:-clients} -python ${PYTHON:-python3}"
proxy="-proxies $((seed % 2))" other="-proxies $((1 - seed % 2))"

# A name, and the plan with its flags. The longest come first.
grep -E -- "$pattern" >"$dir/jobs" <<END
twin-upgrade upgrade $twin
chaos chaos --archive
chaos-collections chaos --archive --collections
chaos-seats chaos --archive --seats
twin-archive archive $twin
twin-jumble-changes jumble-changes $twin
twin-jumble-marks jumble-marks $twin
many-clients many-clients
twin-copies copies $twin
homes homes $proxy $adapters
zones zones
twin-unsynced-snapshots unsynced-snapshots $twin
twin-vouches vouches $twin
twin-no-room no-room $twin
twin-unsynced unsynced $twin $other
twin-overload overload $twin
twin-disks disks $twin
twin-replace replace $twin
twin-kills kills $twin $proxy $adapters
twin-pauses pauses $twin
twin-partitions partitions $twin $other $adapters
twin-moves moves $twin
twin-power-cuts power-cuts $twin
twin-deposed deposed $twin
twin-proxy-faults proxy-faults $twin $adapters
surge surge-two-cores
cold-losses cold-losses $proxy
carts carts $other
restarts restarts $proxy $adapters
changes changes
pending pending
pending-go pending-go
rush-homes rush-homes $proxy
live-backups live-backups
export export
fewer-groups fewer-groups
recover-twice recover-twice
replicas replicas
drain drain
sleepers sleepers
END

# These checks break on a busy machine, where answers are late and writes refused, though every answer is true.
slow='two-timeouts.*|next-in-line|proxy-timeout|proxy-refusal|once-refusal|cancel-cause|cut-off-only|no-silence|no-storm|go-unknown|expires-soon|hold-ends|leaders-stay|storm-ends|feed-keeps-up|prompt'

# run CORES NAME PLAN [FLAG…] prints the job's verdict.
run() {
	local cores=$1 name=$2 plan=$3 status=0 began=$SECONDS broken verdict
	local command=("$dir/audit" -verdict "$dir/verdict" -earlier "$earlier" -dir "$dir" -seed "$seed" -rate 3000 -plans "$plan")
	if [[ $plan == chaos ]]; then
		command=(unshare -n sh -c 'ip link set lo up && exec "$@"' - "$dir/verdict" chaos --dir "$dir/$name" --seed "$seed" --rate 3000 --groups 16 --duration 0)
	fi
	timeout 400 taskset -c "$cores" "${command[@]}" "${@:4}" >"$dir/$name.txt" 2>&1 </dev/null || status=$?
	broken=$(awk '($3 == "cases" && $4 > 0 || $2 == "VIOLATED" || $2 == "UNDECIDED") && $1 != "two-timeouts-in-line" { print $1 }' "$dir/$name.txt" | sort -u)
	if ((status == 0)); then
		verdict=held
	elif [[ -z $broken || $status != [13] ]]; then
		verdict=FAILED
	elif grep -qvxE "$slow" <<<"$broken"; then
		verdict=WRONG
	else
		verdict=late
	fi
	printf '%-7s %-24s %3d s  %s\n' "$verdict" "$name" $((SECONDS - began)) "${broken//$'\n'/ }" | tee -a "$dir/verdicts"
}

# Each worker has a fourth core in common with the next, since a surge needs four.
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
echo "Seed $seed. The reports are in $dir"
mkdir "$dir/taken"
for ((first = 0; first + 3 <= ${#cores[@]}; first += 3)); do
	while read -ra job; do
		if mkdir "$dir/taken/${job[0]}" 2>/dev/null; then
			run "${cores[first]},${cores[first + 1]},${cores[first + 2]},${cores[(first + 3) % ${#cores[@]}]}" "${job[@]}"
		fi
	done <"$dir/jobs" &
done
wait

{
	grep -h ' elections: ' "$dir"/*.txt || true
	awk 'FNR == 1 { total = 0 } /^In all/ { total = 1 } total && $3 == "cases" { cases[$1] += $2; broken[$1] += $4 }
		END { for (c in cases) printf "  %-21s %10d cases %7d broken\n", c, cases[c], broken[c] }' "$dir"/*.txt | sort
} >"$dir/totals"
echo "In $SECONDS s:$(cut -d' ' -f1 "$dir/verdicts" | sort | uniq -c | tr -s ' \n' ' ')- see $dir/totals"
if grep -q ^WRONG "$dir/verdicts"; then exit 1; fi
if grep -q ^FAILED "$dir/verdicts" || (($(wc -l <"$dir/verdicts") != $(wc -l <"$dir/jobs"))); then exit 2; fi
if grep -q ^late "$dir/verdicts"; then exit 3; fi
