#!/usr/bin/env python3
"""Slows the leader of a hot group with a busy loop on its core. See ../550-a-hot-group-leaves-a-worse-host.md.

Usage, on eight cores: 550-slow-leader.py VERDICT RATE
"""
import json
import os
import subprocess
import sys
import tempfile
import time

verdict, rate = sys.argv[1:]
cores = sorted(os.sched_getaffinity(0))
started: list[subprocess.Popen[bytes]] = []


def start(on: list[int], *args: str, stdout: int | None = None) -> subprocess.Popen[bytes]:
    started.append(subprocess.Popen(["taskset", "-c", ",".join(map(str, on)), *args], stdout=stdout))
    return started[-1]


def leader() -> str:
    status = json.loads(subprocess.check_output([verdict, "status", "--json"]))
    return str(max(status["groups"], key=lambda g: g["keys"])["leader"])


with tempfile.TemporaryDirectory() as folder:
    try:
        start(cores[:1], verdict, "local", "--dir", folder, "--groups", "16", stdout=subprocess.DEVNULL)
        while not os.path.exists(folder + "/cluster.json"):
            time.sleep(0.1)
        nodes = {n["name"]: (n["pid"], core) for n, core in zip(json.load(open(folder + "/cluster.json"))["nodes"], cores)}
        for pid, core in nodes.values():
            subprocess.run(["taskset", "-apc", str(core), str(pid)], stdout=subprocess.DEVNULL, check=True)
        bench = start(cores[5:], verdict, "bench", "--workload", "hot-group", "--route", "homes", "--clients", "20",
                      "--reads-per-write", "1", "--rate", rate, "--duration", "25s", "--warmup", "4s")
        time.sleep(8)
        slowed = dict([nodes.pop(leader()), nodes.popitem()[1]])  # two slow nodes excuse each other
        for pid, core in slowed.items():
            open(f"{tempfile.gettempdir()}/steal-{pid}", "w").close()  # for 550-withheld-from-a-file.patch
            start([core], "sh", "-c", "while :; do :; done")
        leaders = []
        while bench.poll() is None:
            leaders.append(leader())
            time.sleep(1)
        print("the leader, each second:", *leaders, flush=True)
        for pid in slowed:
            os.remove(f"{tempfile.gettempdir()}/steal-{pid}")
        os.system(f"grep -rh --include='*log' DBG {folder} | cut -d' ' -f4-6 | uniq -c | paste -s")
    finally:
        for p in reversed(started):
            p.terminate()
            p.wait()
