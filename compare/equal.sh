#!/bin/sh
# equal.sh repeats one table of results/etcd.md. Run it in this folder:
#
#	./equal.sh long|short|heavy [FLAG...]
#
# The flags go to compare. COMPARE names a built copy of it, if there is one.
set -eu

setups=plain,verdict:1,blind:25ms,idempotent:25ms,verdict:64,idempotent+health:25ms
case ${1:-} in
long) settings="--outage 6s --rate 2000 --setups $setups" ;;
short) settings="--outage 1s --rate 2000 --setups $setups" ;;
heavy) settings="--outage 1s --rate 8000 --setups idempotent:100ms,verdict:1,idempotent+health:25ms,verdict:64,idempotent+health:100ms" ;;
*)
	echo "usage: $0 long|short|heavy [FLAG...]" >&2
	exit 2
	;;
esac
table=$1
shift
exec ${COMPARE:-go run .} equal --runs 3 --faults 5 --warmup 1s --keys 20000 $settings --out "out/$table" "$@"
