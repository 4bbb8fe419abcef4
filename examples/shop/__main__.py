"""Starts a cluster, a proxy, the shop's gateway and its payment worker. Ctrl-C stops them, and deletes their data."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path


def main(stack: ExitStack) -> None:
    parser = argparse.ArgumentParser(prog="shop", description=__doc__, epilog="Other flags go to gateway.py.")
    parser.add_argument("--verdict", default="verdict", help="the path of the verdict command")
    flags, gateway_flags = parser.parse_known_args()
    if not shutil.which(flags.verdict):
        sys.exit(f"{flags.verdict} was not found: run 'go install ./cmd/verdict', and put Go's bin folder on the PATH")
    here, folder = Path(__file__).parent, Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shop")))
    running: list[subprocess.Popen[bytes]] = []

    def start(*argv: str | Path, quiet: bool = False) -> None:
        output = subprocess.DEVNULL if quiet else None
        running.append(stack.enter_context(subprocess.Popen(argv, stdout=output, start_new_session=True)))
        stack.callback(running[-1].terminate)

    def pause() -> None:
        time.sleep(0.1)
        for process in running:
            if process.poll() is not None:
                sys.exit(f"stopping, since this has ended: {process.args!r}")

    start(flags.verdict, "local", "--dir", folder / "data", "--nodes", "3", "--groups", "8", "--base-port", "0", quiet=True)
    description = folder / "data/cluster.json"
    while not description.exists():
        pause()
    nodes = json.loads(description.read_text())["nodes"]
    print("The nodes are the processes", *(node["pid"] for node in nodes), "- kill one during the sale.", flush=True)
    start(flags.verdict, "proxy", "--addr", ",".join(node["addr"] for node in nodes), "--listen", f"unix:{folder}/proxy")
    start(sys.executable, here / "worker.py", f"unix://{folder}/proxy", folder / "bank")
    start(sys.executable, here / "gateway.py", f"unix://{folder}/proxy", folder / "bank", *gateway_flags)
    while True:
        pause()


for ending in signal.SIGTERM, signal.SIGHUP:
    signal.signal(ending, signal.default_int_handler)
with suppress(KeyboardInterrupt), ExitStack() as cleanups:
    main(cleanups)
