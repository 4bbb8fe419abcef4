"""Usage: measure.py EARLIER_BINARY BINARY RATE SECONDS SCENARIO...

Runs a sale on five local nodes with TLS and 64 groups, and prints its latencies.
A scenario is what happens meanwhile: quiet, upgrade or rotate. The sale ends with it:
after SECONDS, or when the upgrade is finalized. $PAUSE gives seconds to wait after each restart.
An upgrade's writes are also listed by the step in which they were due.
"""
import bisect
import csv
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

EARLIER, LATER, RATE, SECONDS = sys.argv[1:5]


def until(happened: Callable[[], bool]) -> None:
    deadline = time.time() + 60
    while not happened():
        assert time.time() < deadline, "gave up waiting"
        time.sleep(0.02)


def running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, folder: Path) -> None:
        until((folder / "cluster.json").exists)
        manifest = json.loads((folder / "cluster.json").read_text())
        self.nodes, self.keys, self.next = manifest["nodes"], folder / "keys", folder / "next"
        subprocess.run([LATER, "certs", "node=127.0.0.1", "--dir", self.next], check=True, capture_output=True)
        self.both = folder / "both.crt"
        self.both.write_text((self.keys / "ca.crt").read_text() + (self.next / "ca.crt").read_text())
        self.flags = ["--addr", ",".join(n["addr"] for n in self.nodes), "--tls-ca", str(self.both),
                      "--user", manifest["user"], "--secret-file", manifest["secret_file"]]
        self.trust = ssl.create_default_context(cafile=self.both)
        self.steps: list[tuple[float, str]] = []
        self.started: list[subprocess.Popen[bytes]] = []

    def run(self, *args: str) -> bool:
        return subprocess.run([LATER, *args, *self.flags], capture_output=True).returncode == 0

    def ready(self, node: dict[str, Any]) -> bool:
        try:
            urllib.request.urlopen(f"https://{node['admin']}/readyz", context=self.trust)
        except OSError:
            return False
        return True

    def roll(self, binary: str, count: int) -> None:
        cores = str(max(2, len(os.sched_getaffinity(0)) // len(self.nodes)))
        for node in self.nodes[:count]:
            until(lambda: self.run("can-stop", node["name"]))
            self.steps.append((time.time(), "stopping"))
            os.kill(node["pid"], signal.SIGTERM)
            until(lambda: not running(node["pid"]))
            self.steps.append((time.time(), "starting"))
            self.started.append(subprocess.Popen(
                [binary, *node["argv"][1:]], stderr=subprocess.DEVNULL, env={**os.environ, "GOMAXPROCS": cores}))
            node["pid"] = self.started[-1].pid
            until(lambda: self.ready(node))
            self.steps.append((time.time(), "ready"))
            time.sleep(float(os.environ.get("PAUSE", 0)))

    def quiet(self) -> None:
        time.sleep(float(SECONDS))

    def upgrade(self) -> None:
        """Two nodes go forward and back, and then all go forward."""
        assert self.run("pause")
        self.roll(LATER, 2)
        self.roll(EARLIER, 2)
        self.roll(LATER, len(self.nodes))
        assert self.run("upgrade", "finalize") and self.run("pause", "--undo")

    def rotate(self) -> None:
        """A new authority and certificate replace the old, and a user is revoked."""
        def new(name: str) -> dict[str, str]:
            return {name: (self.next / name).read_text()}
        users = [line for line in (self.keys / "users").open() if not line.startswith("writer ")]
        steps = [{"ca.crt": self.both.read_text()}, new("node.crt") | new("node.key"), new("ca.crt"), {"users": "".join(users)}]
        for count, files in enumerate(steps, 1):
            for name, text in files.items():
                (self.keys / name).write_text(text)
            for node in self.nodes:
                os.kill(node["pid"], signal.SIGHUP)
            until(lambda: all(Path(n["data"] + ".log").read_text().count("reloaded") >= count for n in self.nodes))
            time.sleep(float(SECONDS) / len(steps))


def print_steps(steps: list[tuple[float, str]], writes: Path) -> None:
    took: dict[str, list[float]] = {step: [] for _, step in steps}
    for write in csv.DictReader(writes.open()):
        begun = bisect.bisect(steps, (int(write["due_unix_us"]) / 1e6, ""))
        if begun:
            bisect.insort(took[steps[begun - 1][1]], int(write["took_us"]) / 1000)
    for step, ms in took.items():
        print(f"  {step}: {len(ms)} writes, p50 {ms[len(ms) // 2]:.1f}, p99 {ms[len(ms) * 99 // 100]:.1f}", flush=True)


def measure(cluster: Cluster, scenario: str) -> None:
    writes = cluster.keys.parent / "writes.csv"
    with tempfile.TemporaryFile() as out:
        bench = subprocess.Popen([LATER, "bench", *cluster.flags, "--json", "--rate", RATE, "--keys", "50000",
                                  "--warmup", "1s", "--duration", "10m", "--writes", writes], stdout=out, stderr=subprocess.PIPE)
        cluster.started.append(bench)
        assert bench.stderr and any(b"stocked in" in line for line in bench.stderr)
        time.sleep(1)
        began = time.time()
        getattr(cluster, scenario)()
        took = time.time() - began
        bench.send_signal(signal.SIGINT)
        bench.communicate()
        out.seek(0)
        total = json.load(out)["total"]
    failed = sum(total[name] for name in ("unknown", "failed", "unanswered", "dropped"))
    latencies = {kind: {k: v for k, v in total[kind].items() if k.startswith(("p", "max"))} for kind in ("settle", "read")}
    print(f"{scenario}: took {took:.1f} s, exit {bench.returncode}, failed {failed}, {latencies}", flush=True)
    print_steps(cluster.steps, writes)


for name in sys.argv[5:]:
    with tempfile.TemporaryDirectory() as temporary:
        first = EARLIER if name == "upgrade" else LATER
        local = subprocess.Popen([first, "local", "--dir", temporary, "--secure", "--base-port", "0"],
                                 stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        processes = [local]
        try:
            c = Cluster(Path(temporary))
            c.started = processes
            measure(c, name)
        finally:
            for process in processes[1:]:
                process.kill()
            local.terminate()
            for process in processes:
                process.wait()
