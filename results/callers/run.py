#!/usr/bin/env python3
"""Times the jobs of jobs.go, a backup and a restore on five nodes, for several source trees in turn.

    results/callers/run.py OLD_TREE NEW_TREE

Each figure is operations a second; for load, scan, backup and restore, keys a second.
"""

import argparse
import collections
import contextlib
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

KEYS = 100_000
PROXY = "127.0.0.1:7399"
JOBS = "load,scan,backup,map,set-one,get-one,txn,set-16k,get-16k,set-1m,get-1m"


@contextlib.contextmanager
def running(*commands: list[str]) -> Iterator[None]:
    processes = [subprocess.Popen(c, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for c in commands]
    try:
        yield
    finally:
        for p in processes:
            p.terminate()
        for p in processes:
            p.wait()


def keys_a_second(*command: str) -> str:
    began = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return f"{KEYS / (time.monotonic() - began):.0f}"


def as_founder(argv: list[str]) -> list[str]:
    """Drops the flags that tie a node to its old cluster."""
    return [word for before, word in zip(["", *argv], argv) if not {before, word} & {"--join", "--cluster"}]


def one_round(build: Path, folder: Path, jobs: list[str]) -> Iterator[tuple[str, str]]:
    verdict, manifest, backup = str(build / "verdict"), folder / "data/cluster.json", str(folder / "backup")
    with running([verdict, "local", "--dir", str(manifest.parent)]):
        while not manifest.exists():
            time.sleep(0.1)
        nodes = json.loads(manifest.read_text())["nodes"]
        addr = nodes[0]["addr"]
        ways = {"client": addr, "ordinary": addr}
        if subprocess.run([verdict, "proxy", "--help"], capture_output=True).returncode == 0:
            ways["proxy"] = PROXY
        with running([verdict, "proxy", "--addr", addr, "--listen", PROXY]):
            time.sleep(2)  # leaders are being placed
            for job in jobs:
                if job == "backup":
                    yield job, keys_a_second(verdict, "backup", backup, "--addr", addr)
                    continue
                for way, at in ways.items():
                    if (job, way) != ("scan", "client"):
                        rate = subprocess.run([build / "jobs", way, at, job], stdout=subprocess.PIPE, text=True).stdout
                        yield f"{job}, {way}", rate.strip() or "failed"
    if "backup" in jobs:
        for node in nodes:
            shutil.rmtree(node["data"])
        peers = ",".join(node["argv"][node["argv"].index("--peer") + 1] for node in nodes)
        with running(*(as_founder(node["argv"]) for node in nodes)):
            time.sleep(1)
            yield "restore", keys_a_second(verdict, "restore", backup, "--addr", addr, "--nodes", peers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trees", nargs="+")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--jobs", default=JOBS, help="a job that reads needs the one that writes before it")
    args = parser.parse_args()
    rates: dict[str, list[list[str]]] = collections.defaultdict(lambda: [[] for _ in args.trees])
    with tempfile.TemporaryDirectory() as scratch:
        builds = [Path(scratch, str(i)) for i in range(len(args.trees))]
        for tree, build in zip(args.trees, builds):
            subprocess.run(["go", "build", "-o", build / "verdict", "./cmd/verdict"], cwd=tree, check=True)
            subprocess.run(["go", "build", "-o", build / "jobs", Path(__file__).resolve().with_name("jobs.go")], cwd=tree, check=True)
        for _ in range(args.rounds):
            for i, build in enumerate(builds):
                with tempfile.TemporaryDirectory() as folder:
                    for name, rate in one_round(build, Path(folder), args.jobs.split(",")):
                        rates[name][i].append(rate)
    for name, columns in sorted(rates.items()):
        print("|", name, "|", " | ".join("; ".join(c) for c in columns), "|")


if __name__ == "__main__":
    main()
