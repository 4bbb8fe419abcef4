#!/usr/bin/env python3
"""Runs the loads of ../current.md with one build, each on a fresh cluster of five nodes. It needs 32 cores.

    results/current/measure.py ./verdict 470 peak light

A line has: thousands of operations a second, and for a server core-second; the servers' cores; the generator's
microseconds for an operation; the writes' median and p99, and the reads' p99, in ms; answers of not-applied;
operations that got no result; wrong answers; and the cores that the machine's host withheld.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

EVEN = "--workload even --sections 16384 --rate 0 --in-flight 20000 --duration 4s"
HOLDS = "--keys 100000 --rate 0 --reads-per-write 0 --in-flight 20000 --duration 4s"
TLS = "--keys 500000 --rate 500000 --duration 4s"

# The flags of bench, and those of local.
LOADS = {
    "470": ("--clients 470 --rate 0 --in-flight 20000 --duration 5s", ""),
    "470-1M": ("--clients 470 --rate 1000000 --duration 6s", ""),
    "peak": ("--keys 2000000 --rate 0 --in-flight 60000 --duration 5s", ""),
    "light": ("--rate 240000 --duration 5s", ""),
    "even": (EVEN, ""),
    "1024": (EVEN, "--groups 1024"),
    "holds": (f"--workload on-sale {HOLDS}", ""),
    "try-holds": (f"--workload crowded {HOLDS}", ""),
    "opening": ("--workload on-sale --rate 710000 --duration 5s", ""),
    "clear": (TLS, ""),
    "tls": (TLS, "--secure"),
    "minute-peak": ("--keys 5000000 --rate 0 --in-flight 60000 --duration 60s", ""),
    "minute-2.4M": ("--keys 500000 --rate 2400000 --duration 60s", ""),
    "minute-2M": ("--keys 5000000 --rate 2000000 --duration 60s", ""),
}


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def sell(binary: str, bench_flags: str, local_flags: str) -> str:
    with tempfile.TemporaryDirectory() as parent:
        folder = Path(parent) / "data"
        local = [binary, "local", "--dir", str(folder), "--retention", "30s", *local_flags.split()]
        with subprocess.Popen(local, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as cluster:
            try:
                while cluster.poll() is None and not (folder / "cluster.json").exists():
                    time.sleep(0.05)
                bench = [binary, "bench", "--local", str(folder), "--json", "--warmup", "3s", "--drain", "3s", *bench_flags.split()]
                done = subprocess.run(bench, capture_output=True, text=True, check=False)
            finally:
                cluster.terminate()
    if not done.stdout:
        return f"no result: {done.stderr[-200:].strip()}"
    return summary(done.stdout)


def summary(report: str) -> str:
    sale = json.loads(report)
    total, rate, seconds = sale["total"], sale["ops_per_s"], sale["duration_ns"] / 1e9
    failed = sum(total[kind] for kind in ("failed", "unknown", "unanswered", "dropped"))
    return (
        f"{rate / 1e3:.0f}k {sale['ops_per_server_core_s'] / 1e3:.1f}k/core cores {sale['cost']['server_cpu_seconds'] / seconds:.1f}"
        f" gen {sale['cost']['generator_cpu_seconds'] / seconds / rate * 1e6:.1f}"
        f" w {total['settle']['p50_ms']} {total['settle']['p99_ms']} r {total['read']['p99_ms']}"
        f" na {total['not_applied']} fail {failed} wrong {sale['violations']['count']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("loads", nargs="+", choices=LOADS)
    args = parser.parse_args()
    for name in args.loads:
        before, began = stolen_seconds(), time.monotonic()
        line = sell(args.binary, *LOADS[name])
        print(f"{name} {line} stolen {(stolen_seconds() - before) / (time.monotonic() - began):.1f}", flush=True)


main()
