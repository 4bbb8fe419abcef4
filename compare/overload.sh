#!/usr/bin/env bash
# Runs each target for overload and lost machines several times. It prints every run's figures, and
# last a short line for each target: in how many runs it was met, and the worst figures of any run.
#
#   compare/overload.sh VERDICT [RUNS [PATTERN]]
#
# PATTERN chooses cases by name, and "main" stands for those that a release must meet. With 0 runs they are listed.
# The cases "limit-" hold a cluster to its promises at its limits, in surges of 30 s. "short-" has a few of those, for four cores and four minutes.
# It is meant for 32 cores. Cases run side by side, each on cores of its own. Variables:
#   NODE_CORES  that all nodes share under overload (4)
#   BASELINE    an earlier verdict; the capacity is the higher of the two builds' loops, and it runs each sale too, as NAME-old
#   CAPACITIES  a file that keeps them, so that later runs and other builds get the same load. What it lacks is measured
#   FLAGS       further flags for 'verdict bench faults' (--record, which checks each history; none for the short cases)
set -uo pipefail
verdict=$1 runs=${2:-10} pattern=${3:-.}
[[ $pattern == main ]] && pattern='^(surge-.*|busy.*-[0-9]*c-.*|busy-syncs|busy-zones|backlog-20000|woken-30000|pending-.*)$'
node_cores=${NODE_CORES:-4}
common='--warmup 2s --usual 2s --count 1 --settle 1s --keys 50000'
shared="--node-cores $node_cores"
mapfile -t cores < <(taskset -cp $$ | sed 's/.* //' | tr , '\n' | awk -F- '{ for (c = $1; c <= $NF; c++) print c }')
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

# Cores for a case, with its clients. One with large values takes all, since it needs the disk to itself.
few=$((node_cores * 5 / 2)) many=$((node_cores * 4)) all=${#cores[@]}

# cases prints a line for each: its name, its cores, its kind, the setting whose capacity its load is a multiple of,
# and the word "open" if that is the capacity of an open loop.
cases() {
	limit_cases
	for clients in 4 200 470; do
		local small="$shared --clients $clients"
		local large="$small --value-size 16384 --keys 5000"
		# So many clients cost more than the nodes do. With smaller nodes, the generator keeps up with a surge.
		local surging=$small
		((clients < 470)) || surging="--node-cores $(((node_cores * 3 + 3) / 4)) --clients $clients"
		for fault in kill freeze; do
			echo "surge-3C-$fault-${clients}c-384B|$many|overload-$fault --overload 3|$surging"
			echo "surge-3C-$fault-${clients}c-16K|$all|overload-$fault --overload 3|$large"
			echo "surge-10C-$fault-${clients}c-384B|$all|overload-$fault --overload 10|$surging"
			echo "surge-10C-$fault-${clients}c-16K|$all|overload-$fault --overload 10|$large"
			echo "surge-3C-$fault-${clients}c-link|$many|overload-$fault --overload 3|$small --client-link 150"
			echo "surge-10C-$fault-${clients}c-link|$many|overload-$fault --overload 10|$small --client-link 150"
		done
		for kind in busy busy-{kill,freeze,cut,pause=135ms,pause=500ms,moving,jitter}; do
			echo "$kind-${clients}c-384B|$((clients > 4 ? many : few))|$kind --busy 0.8|$small"
			echo "$kind-${clients}c-16K|$all|$kind --busy 0.8|$large"
		done
	done
	echo "pending-shared|$many|pending-sale $shared --pending 21000 --rate 80000|"
	echo "pending-4-cores|$all|pending-sale --cores-each 4 --pending 21000 --rate 80000|"
	for kind in busy busy-kill busy-freeze busy-cut; do
		echo "$kind-syncs|$few|$kind|$shared --clients 4 --sync-delay 50ms"
		echo "$kind-zones|$many|$kind|$shared --clients 4 --zone-round-trip 20ms"
	done
	echo "backlog-20000|$few|backlog $shared|"
	echo "woken-30000|$many|woken --cores-each 2 --backlog-writes 30000|"
	echo "backlog-100000|$few|backlog $shared --backlog-writes 100000|"
	echo "backlog-64K|$all|backlog $shared --backlog-writes 4000 --backlog-size 65536|"
	for kind in kill freeze cut cut-zone half-cpu slow-disk lossy narrow; do
		echo "half-$kind|$all|$kind|--cores-each 2"
	done
	for kind in storm storm-plain flood; do
		echo "$kind|$many|$kind $shared|"
	done
	for kind in commands-kill commands-freeze; do
		echo "$kind|$all|$kind|"
	done
}

# The nodes are small, so that the generator keeps up with thousands of clients.
limit_cases() {
	local hot=--bench-flag=--workload=hot-group clients place setting times fault kind
	for clients in 4 470 2000 6000; do
		for place in '' -hot -link; do
			setting="--node-cores $(((node_cores + 1) / 2)) --clients $clients"
			[[ $place == -hot ]] && setting+=" $hot"
			[[ $place == -link ]] && setting+=" --client-link 50 --keys 10000"
			for times in 3 10; do
				for fault in '' -kill -freeze; do
					echo "limit-${times}C$fault-${clients}c$place|$many|surge$fault --overload $times|$setting|open"
				done
			done
			[[ $clients == 6000 || $place ]] && continue
			for kind in busy busy-{kill,pause,jitter}; do
				echo "limit-$kind-${clients}c|$many|$kind --busy 0.8|$setting|open"
			done
		done
	done
	setting='--node-cores 1 --clients'
	cat <<-END
		short-3C-4c|4|surge=8s --overload 3|$setting 4|open
		short-10C-470c|4|surge=8s --overload 10|$setting 470|open
		short-3C-470c-hot|4|surge=8s --overload 3|$setting 470 $hot|open
		short-3C-200c-link|4|surge=8s --overload 3|$setting 200 --client-link 20 --keys 4000|open
		short-3C-2000c|4|surge=8s --overload 3|$setting 2000|open
		short-3C-kill-470c|4|surge-kill=5s --overload 3|$setting 470|open
		short-3C-freeze-470c|4|surge-freeze=5s --overload 3|$setting 470|open
		short-busy-kill-470c|4|busy-kill --busy 0.8|$setting 470|open
	END
}

# side_by_side JOBS runs each line of that file, "name|cores|build|arguments", and prints "name|its row".
side_by_side() {
	local width slot
	while read -r width; do
		for ((slot = 0; slot == 0 || (slot + 1) * width <= all; slot++)); do
			take_jobs "$1" "$width" "$(IFS=,; echo "${cores[*]:slot*width:width}")" &
		done
		wait
	done < <(cut -d'|' -f2 "$1" | sort -nu)
}

# take_jobs JOBS WIDTH CORES runs the jobs of that width that no other has taken.
take_jobs() {
	local n=0 name width build words row
	while IFS='|' read -r name width build words; do
		((++n, width == $2)) || continue
		mkdir "$1.$n" 2>/dev/null || continue
		# shellcheck disable=SC2086 # they are lists of words
		row=$(taskset -c "$3" "$verdict" bench faults $common --server "$build" --generator "$build" $words </dev/null 2>"$1.$n/log" | tail -1 | tr -s ' ')
		[[ ${row:=VOID} == *VOID* ]] && tail -20 "$1.$n/log" >&2
		echo "$name|$row"
	done <"$1"
}

# summarize reads what side_by_side prints. Its status is 1 if a run missed.
summarize() {
	sort -s -t'|' -k1,1 | awk -F'|' '
		function figure(before, after,    text) {
			if (!match($2, before "[0-9,]+" after)) return ""
			text = substr($2, RSTART, RLENGTH)
			gsub(/[^0-9]/, "", text)
			return text + 0
		}
		function worst(unit, sign, n) { if (n != "" && (!(unit in w) || sign * n > sign * w[unit])) w[unit] = n }
		function shown(unit) { return unit in w ? " " w[unit] unit : "" }
		function flush() { if (runs) print name, met "/" runs shown("ms") shown("%C") shown("%") shown(" refused") shown(" late") shown(" unknown") shown(" confirms") shown(" deposed") shown("ms-to-usual") why }
		BEGIN { print "Runs that met; the last verdict after an election, what was served, caught writes that commit:" }
		$1 != name { flush(); name = $1; met = runs = 0; why = ""; split("", w) }
		{
			runs++
			if ($2 ~ / met( |$)/) met++; else if (name !~ /-old$/) status = 1
			if (why != " VOID" && match($2, / MISSED [^ ]*|VOID/)) why = $2 ~ /VOID/ ? " VOID" : substr($2, RSTART + 7, RLENGTH - 7)
			worst("ms", 1, figure("the last at ", ""))
			if (sub(/held: [^;]*;/, "", $2)) worst("ms", 1, figure("the last at ", ""))
			worst("%C", -1, figure("(commits|serves) ", "%"))
			worst(" unknown", 1, figure("; ", " unknown"))
			worst(" deposed", 1, figure("; ", " deposed"))
			worst("ms-to-usual", 1, figure("usual after ", " ms"))
			if (match($2, /[0-9]+ of [0-9]+ confirms/)) worst(" confirms", 1, substr($2, RSTART) + 0)
			worst("%", -1, figure("; ", "% of"))
			worst(" refused", 1, figure(" ", " unserved"))
			worst(" late", 1, figure(" ", " were late"))
		}
		END { flush(); exit status }'
}

cases | awk -F'|' -v pattern="$pattern" '$1 ~ pattern' >"$work/cases"
((runs > 0)) || { cut -d'|' -f1 "$work/cases"; exit; }

capacities=${CAPACITIES:-$work/capacities}
touch "$capacities"
# capacity_of LOOP SETTING prints the highest that is known.
capacity_of() {
	awk -F'|' -v name="$1 $2" '$1 == name' "$capacities" | grep -o '[0-9,]* ops/s' | tr -dc '0-9\n' | sort -n | tail -1
}

while IFS='|' read -r _ width _ setting loop; do
	[[ $setting && ! $(capacity_of "${loop:-closed}" "$setting") ]] || continue
	if [[ ! $loop ]]; then
		[[ $setting == --node-cores* && $setting != *--value-size* ]] && width=$many || width=$all
	fi
	for build in "$verdict" ${BASELINE:+"$BASELINE"}; do
		echo "${loop:-closed} $setting|$width|$build|${loop:-closed}=2s ${loop:+--warmup 4s} $setting"
	done
done <"$work/cases" | sort -u >"$work/loops"
side_by_side "$work/loops" | tee -a "$capacities"

for ((run = 0; run < runs; run++)); do
	while IFS='|' read -r name width kind setting loop; do
		capacity=$(capacity_of "${loop:-closed}" "$setting")
		[[ $name == short-* ]] && record='' || record=--record
		words="$kind $setting --capacity ${capacity:-0} ${FLAGS-$record}"
		echo "$name|$width|$verdict|$words"
		[[ ${BASELINE:-} && $setting ]] && echo "$name-old|$width|$BASELINE|$words"
	done <"$work/cases"
done >"$work/jobs"
side_by_side "$work/jobs" | tee "$work/rows"
echo "That took $SECONDS s."
summarize <"$work/rows"
