#!/usr/bin/env python3
"""One machine's part in the five-machine check. All get the same arguments, but for --self. See README.md."""
import argparse
import base64
import collections
import concurrent.futures
import datetime
import gzip
import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import threading
import time

from timetable import DELAY_MS, DRAIN, OUTSIDE, STEP, SURGE_AT, SURGE_FOR, WARMUP, plan

CLIENT, PEER, ADMIN = range(3)
CLOCK_PORT, HISTORY_PORT = 6998, 6999
LATE = 20  # seconds that a generator may outlast its run before it is killed
OUTSIDE_LAG = 0.5  # seconds by which a fault from outside may be late
children = []


def spawn(*command, **how):
    children.append(subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, text=True, **how))
    return children[-1]


def in_background(function, *arguments):
    """Returns a future. Unlike a pool's thread, this one does not keep an interrupted program alive."""
    future = concurrent.futures.Future()

    def work():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=work, daemon=True).start()
    return future


def sleep_until(when):
    time.sleep(max(0, when - time.time()))


def port(run, server, door):
    """Each run has its own ports, so that a new node cannot join the previous cluster."""
    return 7000 + 20 * (run["number"] % 100) + 3 * server + door


def addresses(run, door):
    return [f"{host}:{port(run, i, door)}" for i, host in enumerate(args.servers)]


def sample_cpu(run, pid=lambda: None):
    """Returns, for each second of the sale, the machine's busy and stolen percentages, and the cores that pid() used."""
    def ticks():
        machine = [int(n) for n in pathlib.Path("/proc/stat").read_text().split()[1:9]]
        try:
            process = sum(int(n) for n in pathlib.Path(f"/proc/{pid()}/stat").read_text().rsplit(")")[-1].split()[11:13])
        except OSError:
            process = 0
        return sum(machine), machine[3] + machine[4], machine[7], process

    readings = []
    for second in range(run["seconds"] + 1):
        sleep_until(run["opens"] + second)
        readings.append(ticks())
    samples = []
    for before, after in zip(readings, readings[1:]):
        total, idle, stolen, process = (max(0, b - a) for a, b in zip(before, after))
        total = max(1, total)
        samples.append([round(100 * (total - idle - stolen) / total), round(100 * stolen / total), process / os.sysconf("SC_CLK_TCK")])
    return samples


def save(run, name, record):
    """Writes one machine's record of a run, with s0, g0 and so on in place of the machines' addresses."""
    text = json.dumps({"run": run, "machine": name, "generators": len(args.generators)} | record, separators=(",", ":"))
    for prefix, hosts in ("s", args.servers), ("g", args.generators):
        for i, host in enumerate(hosts):
            text = re.sub(rf"\b({re.escape(host)}|{re.escape(socket.gethostbyname(host))}):(?=\d)", f"{prefix}{i}:", text)
    folder = args.out / f"{int(run['start'])}-{re.sub('[:+]', '-', run['name'])}"
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{name}.json.gz").write_bytes(gzip.compress(text.encode()))


def connect_ms(host, to_port):
    """Returns how long a connection takes, or None if there is none within half a second."""
    began = time.time()
    try:
        socket.create_connection((host, to_port), 0.5).close()
    except OSError:
        return None
    return round(1000 * (time.time() - began))


def serve(run, me):
    folder = args.data / f"s{me}-{int(run['start'])}"
    folder.mkdir(parents=True)
    log = open(folder / "log", "a+")

    def start():
        return spawn(args.binaries[run["label"]], "serve", "--insecure", "--name", f"s{me}", "--data", folder / "data",
                     "--addr", f"0.0.0.0:{port(run, me, CLIENT)}", "--advertise-addr", addresses(run, CLIENT)[me],
                     "--peer", f"0.0.0.0:{port(run, me, PEER)}", "--advertise-peer", addresses(run, PEER)[me],
                     "--admin", f"0.0.0.0:{port(run, me, ADMIN)}", "--join", ",".join(addresses(run, PEER)),
                     "--retention", "30s", "--log-format", "json", stdout=log, stderr=log)

    sleep_until(run["start"])
    node, problems = start(), []
    cpu = in_background(sample_cpu, run, lambda: node.pid)
    for fault in (fault for fault in run["faults"] if fault["server"] == me):
        sleep_until(run["opens"] + fault["at"])
        if node.poll() is not None:
            break
        if fault["kind"] in OUTSIDE:  # see that it happens, or the run would pass without it
            time.sleep(1)
            other = (me + 1) % len(args.servers)
            took = connect_ms(args.servers[other], port(run, other, ADMIN))
            if took is not None and (fault["kind"] == "cut" or took < DELAY_MS):
                problems.append(f"the {fault['kind']} at {fault['at']} s was not inflicted: a connection took {took} ms")
        elif fault["kind"] == "freeze":
            node.send_signal(signal.SIGSTOP)
            sleep_until(run["opens"] + fault["until"])
            node.send_signal(signal.SIGCONT)
        else:
            node.kill()
            node.wait()
            if fault["until"]:
                sleep_until(run["opens"] + fault["until"])
                node = start()
    sleep_until(run["end"])
    stays_dead = any(fault["server"] == me and not fault["until"] for fault in run["faults"])
    if node.poll() is not None and not (stays_dead and node.returncode == -signal.SIGKILL):
        problems.append(f"the server exited with {node.returncode}")
    node.kill()
    node.wait()
    log.seek(0)
    save(run, f"s{me}", {"cpu": cpu.result(), "log": [log_entry(run, line) for line in log], "problems": problems})
    log.close()
    shutil.rmtree(folder)


def log_entry(run, line):
    """Returns a line of the log, with its time counted from the sale's opening."""
    try:
        entry = json.loads(line)
        return entry | {"time": round(datetime.datetime.fromisoformat(entry["time"]).timestamp() - run["opens"], 3)}
    except (ValueError, KeyError, TypeError):  # such as a panic
        return {"text": line.rstrip()}


def sale_flags(run, me):
    parts = len(args.generators)
    opens = datetime.datetime.fromtimestamp(run["opens"], datetime.timezone.utc).isoformat()
    flags = ["--json", "--addr", ",".join(addresses(run, CLIENT)), "--part", f"{me + 1}/{parts}", "--keys", args.keys,
             "--start-at", opens, "--warmup", "0s", "--duration", f"{run['seconds']}s", "--drain", f"{DRAIN}s", "--interval", f"{STEP}s"]
    if run["case"] == "closed":
        flags += ["--rate", 0, "--in-flight", args.in_flight]
    elif run["case"] == "surge":
        flags += ["--rate", run["rate"] / 2 / parts, "--surge", 6, "--surge-at", f"{SURGE_AT}s", "--surge-for", f"{SURGE_FOR}s"]
    else:
        flags += ["--rate", run["rate"] / parts]
    if "even" in run["options"]:
        flags += ["--workload", "even"]
    if "record" in run["options"]:
        flags += ["--record", history(run, me), "--clock", f"{args.generators[0]}:{CLOCK_PORT}"]
    return flags


def await_cluster(run, me):
    """Waits until every server is ready. The first generator founds the cluster."""
    def retry(*command):
        while spawn(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).wait() != 0:
            if time.time() > run["opens"]:
                raise RuntimeError("the cluster was not ready when the sale was to open")
            time.sleep(0.1)

    if me == 0:
        retry(args.binaries[run["label"]], "init", "--timeout", "5s", "--addr", addresses(run, CLIENT)[0], "--nodes", ",".join(addresses(run, PEER)))
    for address in addresses(run, ADMIN):
        retry("curl", "-sf", "--noproxy", "*", "--max-time", 1, f"http://{address}/readyz")


def generate(run, me):
    cpu, record, progress = in_background(sample_cpu, run), {}, ""
    try:
        await_cluster(run, me)
        ready = time.time()
        bench = spawn(args.binaries[run["label"]], "bench", *sale_flags(run, me), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            result, progress = bench.communicate(timeout=run["end"] + LATE - time.time())
        finally:
            bench.kill()
        record = condense(json.loads(result))
        record["setup"] = round(ready - run["start"] + float(re.search(r"stocked in (\S+) s", progress)[1]), 1)
        record["problems"] = [progress.splitlines()[-1]] if bench.returncode else []
    except subprocess.TimeoutExpired:
        record["problems"] = [f"bench was still running {LATE} s after the run's end"]
    except (RuntimeError, ValueError) as error:
        record["problems"] = [progress[-300:].strip() or str(error)]
    save(run, f"g{me}", record | {"cpu": cpu.result()})


def unpack(latencies):
    """Returns the longest finite latency of one of bench's histograms in ms, and its counts by µs."""
    numbers, number, shift = [], 0, 0
    for byte in base64.b64decode(latencies["histogram"]):
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number, shift = 0, 0
    return round(numbers[1] / 1e6), dict(zip(itertools.accumulate(numbers[2::2]), numbers[3::2]))


def condense(result):
    """Keeps a few figures of each step, and one histogram of the time after the warm-up."""
    steps, histogram = collections.defaultdict(list), collections.Counter()
    for i, tally in enumerate(result["timeline"]):
        (read, reads), (write, writes) = unpack(tally["read"]), unpack(tally["settle"])
        refused = sum(tally[how] for how in ("failed", "unknown", "unanswered", "dropped"))
        sent = tally["served"] + tally["committed"] + tally["failed"] + tally["unknown"]
        figures = {"served": tally["reads_done"] + tally["writes_done"], "committed": tally["writes_done"], "refused": refused,
                   "slowest": max(read, write), "verdict": unpack(tally["first_verdict"])[0],
                   "late": round(tally["send_delay_sum_us"] / 1000 / max(1, sent))}
        for name, figure in figures.items():
            steps[name].append(figure)
        if i * STEP >= WARMUP:
            histogram.update(reads)
            histogram.update(writes)
    counts = {name: n for name, n in result["total"].items() if isinstance(n, int)}
    return {"steps": steps, "histogram": sorted(histogram.items()), "counts": counts,
            "violations": result["violations"], "example_failure": result.get("example_failure")}


def history(run, generator):
    return args.data / f"history-{int(run['start'])}-g{generator}"


def check_history(run, me, inbox):
    """Gathers a run's histories at the first generator, which checks them."""
    history(run, me).touch()
    if me > 0:
        with socket.create_connection((args.generators[0], HISTORY_PORT)) as link, open(history(run, me), "rb") as file:
            link.sendfile(file)
            link.shutdown(socket.SHUT_WR)
            link.recv(1)  # closed after the check, so that the next run's history cannot be taken for this one's
        history(run, me).unlink()
        return
    files, links = [history(run, 0)], []
    for i in range(1, len(args.generators)):
        links.append(inbox.accept()[0])
        files.append(history(run, f"{i}-copy"))
        with open(files[-1], "wb") as file:
            shutil.copyfileobj(links[-1].makefile("rb"), file)
    files.append(history(run, "-facts"))
    files[-1].write_text(json.dumps(facts(run)))
    check = spawn(args.binaries[run["label"]], "check", *files, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    text = check.communicate()[0].replace(f"{args.data}/", "")
    save(run, "check", {"check": text[:20000], "problems": [f"exited with {check.returncode}"] if check.returncode else []})
    for link in links:
        link.close()
    for file in files:
        file.unlink()


def facts(run):
    """Returns what 'verdict check' needs to judge the promise of two election timeouts."""
    kinds = {"freeze": "paused", "cut": "cut", "kill": "down", "delay": "delayed"}
    faults = []
    for fault in run["faults"]:
        start = run["opens"] + fault["at"]
        end = run["opens"] + fault["until"] + OUTSIDE_LAG * (fault["kind"] in OUTSIDE) if fault["until"] else 0
        faults.append({"kind": kinds[fault["kind"]], "node": f"s{fault['server']}", "start": int(start * 1e9), "end": int(end * 1e9)})
    return {"election_timeout": 200_000_000, "nodes": [f"s{i}" for i in range(len(args.servers))], "prompt_library": True, "faults": faults}


def be_generator(runs, me):
    recorded, inbox = [run for run in runs if "record" in run["options"]], None
    if recorded and me == 0:
        spawn(args.binaries[recorded[0]["label"]], "bench", "clock", f"0.0.0.0:{CLOCK_PORT}")
        inbox = socket.create_server(("", HISTORY_PORT))
        inbox.settimeout(120)
    sales = []
    for run in runs:  # each in a thread, so that one that ends late does not delay the next
        sleep_until(run["start"])
        sales.append(in_background(generate, run, me))
    for sale in sales:
        sale.result()
    for run in recorded:  # last, because a check takes an unknown time
        check_history(run, me, inbox)


def print_timetable(runs):
    for run in runs:
        print(json.dumps({"run": run["name"], "start": run["start"], "opens": run["opens"], "end": run["end"]}))
        for fault in (fault for fault in run["faults"] if fault["kind"] in OUTSIDE):
            print(json.dumps(fault | {"at": run["opens"] + fault["at"], "until": run["opens"] + fault["until"]}))


def main():
    global args
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="+", metavar="LABEL=BINARY|RUN", help="as in old=./verdict old:closed old:faults:800000+even")
    parser.add_argument("--start", type=float, required=True, help="Unix time at which the first cluster starts")
    parser.add_argument("--setup", type=float, default=20, help="seconds to found and stock a cluster; the report says how many were needed")
    parser.add_argument("--timetable", action="store_true", help="only print the runs, and the faults to be inflicted from outside")
    parser.add_argument("--servers", type=lambda text: text.split(","), default=[], help="five addresses, with commas")
    parser.add_argument("--generators", type=lambda text: text.split(","), default=[], help="addresses, with commas")
    parser.add_argument("--self", help="this machine's address, as it is in one of those lists")
    parser.add_argument("--data", type=pathlib.Path, default="verdict-data", help="folder for data and histories, which are deleted after use")
    parser.add_argument("--out", type=pathlib.Path, default="out", help="folder for the records")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--in-flight", type=int, default=30_000, help="of each generator, in a closed loop")
    args = parser.parse_intermixed_args()
    args.binaries = dict(word.split("=", 1) for word in args.words if "=" in word)
    try:
        runs = plan([word for word in args.words if "=" not in word], args.start, args.setup)
    except ValueError as error:
        parser.error(str(error))
    if args.timetable:
        return print_timetable(runs)
    if len(args.servers) != 5 or not args.generators or args.self not in args.servers + args.generators:
        parser.error("give five --servers, some --generators, and one of them as --self")
    for run in runs:
        if not shutil.which(args.binaries.get(run["label"], "")):
            parser.error(f"{run['name']} needs a program, given as {run['label']}=PATH")

    args.data.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if args.self in args.servers:
            for run in runs:
                serve(run, args.servers.index(args.self))
        else:
            be_generator(runs, args.generators.index(args.self))
    finally:
        for child in children:
            child.kill()


if __name__ == "__main__":
    main()
