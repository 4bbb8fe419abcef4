#!/bin/sh
# equal.sh repeats one table of results/etcd.md or results/etcd-timeouts.md. Run it in this folder:
#
#	./equal.sh TABLE [FLAG...]
#
# The flags go to compare. COMPARE names a built copy of it, if there is one.
# SETUPS replaces the table's rows, as in SETUPS=verdict:1.
set -eu

# at prints etcd's best client, with the deadline $1, at each of the other arguments' election timeouts.
at() {
	deadline=$1
	shift
	for timeout; do printf 'idempotent+health:%s/1ms@%s,' "$deadline" "$timeout"; done
}

short="5ms/1ms 10ms 20ms 50ms"
setups=plain,verdict:1,blind:25ms,idempotent:25ms,verdict:64,idempotent+health:25ms
case ${1:-} in
long) settings="--outage 6s --rate 2000" ;;
short) settings="--outage 1s --rate 2000" ;;
heavy)
	settings="--outage 1s --rate 8000"
	setups=idempotent:100ms,verdict:1,idempotent+health:25ms,verdict:64,idempotent+health:100ms
	;;
timeouts)
	settings="--runs 1 --faults 15 --outage 1s --rate 2000"
	setups=$(at 10ms $short)verdict:1
	;;
light)
	settings="--runs 1 --kinds steady --duration 20s --rate 2000"
	setups=$(at 10ms $short 200ms)verdict:1
	;;
busy)
	settings="--runs 1 --kinds steady --duration 15s --rate 48000"
	setups=$(at 100ms $short 200ms)$(at 10ms 20ms)plain@10ms,verdict:1
	;;
saturated)
	settings="--runs 1 --kinds saturated --duration 6s"
	setups=$(at 100ms $short 200ms)
	;;
*)
	echo "usage: $0 long|short|heavy|timeouts|light|busy|saturated [FLAG...]" >&2
	exit 2
	;;
esac
table=$1
shift
exec ${COMPARE:-go run .} equal --runs 3 --faults 5 --warmup 1s --keys 20000 $settings --setups "${SETUPS:-${setups%,}}" --out "out/$table" "$@"
