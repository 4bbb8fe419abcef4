#!/bin/bash
# Runs one sale on a fresh cluster of five, and prints one line of figures.
#
#   go build -o own ./cmd/verdict
#   go build -o state -tags pebblestate ./cmd/verdict
#   go build -o log -tags pebblelog ./cmd/verdict
#   compare/rival.sh LABEL ./state WARMUP SECONDS [flags for bench]
label=$1 verdict=$2 warmup=$3 seconds=$4
shift 4
dir=$(mktemp -d -p .)
"$verdict" local --dir "$dir/c" --base-port 0 --retention 30s >"$dir/out" 2>&1 &
trap 'kill $!; wait; rm -rf "$dir"; sync' EXIT
until [ -s "$dir/c/cluster.json" ]; do sleep 0.1; kill -0 $! || exit 1; done
python3 - "$label" "$verdict" "$dir/c" "$warmup" "$seconds" "$@" <<'PY'
import json, re, subprocess, sys, time
label, verdict, folder, warmup, seconds, *flags = sys.argv[1:]
pids = [n["pid"] for n in json.load(open(folder + "/cluster.json"))["nodes"]]
def written():
    return sum(int(re.search(r"\nwrite_bytes: (\d+)", open(f"/proc/{p}/io").read())[1]) for p in pids)
bench = [verdict, "bench", "--local", folder, *flags]
began = time.time()
stock = subprocess.run(bench + ["--duration", "0"], capture_output=True, text=True)
if stock.returncode:
    sys.exit(f"{label}: {stock.stderr[-300:]}")
stocked = time.time() - began
run = subprocess.Popen(bench + ["--stocked", "--warmup", warmup + "s", "--duration", seconds + "s"],
                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
time.sleep(float(warmup))
before = written()
time.sleep(float(seconds))
rate = (written() - before) / float(seconds) / 1e6
text = re.sub(" +", " ", run.communicate()[0])
lines = re.findall(r"^(?:done|servers|generator|read \S+ \S+ \S|read [\d∞i]|write settled|wrong answers|BEHIND|OVERLOADED|UNSETTLED).*", text, re.M)
print(f"{label}: stocked {stocked:.1f} s; disk {rate:.0f} MB/s; exit {run.returncode};", "; ".join(l[:60] for l in lines) or text[-300:])
PY
