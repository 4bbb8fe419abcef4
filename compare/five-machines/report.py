#!/usr/bin/env python3
"""Prints the runs of the five-machine check side by side. README.md says what the figures mean."""
import argparse
import collections
import gzip
import itertools
import json
import math
import pathlib
import statistics

from timetable import STEP, SURGE_AT, SURGE_FOR, WARMUP

SERVERS = [f"s{i}" for i in range(5)]
BEFORE = 0.5  # seconds before a fault from which an operation may be caught by it
AFTER = 1  # seconds after a fault in which it still explains an election
SETTLE = 4  # seconds after a fault at which leaders are counted, and the time is without a fault again


class Run:
    """All machines' records of one run. Times count from the sale's opening."""

    def __init__(self, records):
        self.records = records
        first = next(iter(records.values()))
        self.plan, self.seconds = first["run"], first["run"]["seconds"]
        self.faults = [fault | {"until": fault["until"] or self.seconds} for fault in self.plan["faults"]]
        generators = [f"g{i}" for i in range(first["generators"])]
        self.machines = [name for name in SERVERS + generators if name in records]
        self.sales = [records[name] for name in generators if "steps" in records.get(name, {})]
        expected = SERVERS + generators + ["check"] * ("record" in self.plan["options"])
        self.problems = [f"{name}: no record" for name in expected if name not in records]
        self.problems += [f"{name}: {problem}" for name in sorted(records) for problem in records[name]["problems"]]
        lines = [entry | {"at": name} for name in SERVERS for entry in records.get(name, {}).get("log", []) if "time" in entry]
        self.log = sorted(lines, key=lambda entry: entry["time"])
        self.elections = list(self.explain_elections())

    def explain_elections(self):
        """Gives each election its cause: "fault" if it replaces a victim, "planned" if the balancer asked for it, or None."""
        latest, announced = {}, 0
        for entry in self.log:
            announced += entry["transfers"] if entry["msg"] == "balancing leaders" else 0
            if entry["msg"] != "elected leader":
                continue
            previous = latest.get(entry["group"], {"at": None, "term": 0})
            victims = [SERVERS[f["server"]] for f in self.faults if f["at"] - BEFORE <= entry["time"] <= f["until"] + AFTER]
            cause = None
            if previous["at"] in victims:
                cause = "fault"
            elif entry["predecessor"] == "handed-over" and announced > 0:
                cause, announced = "planned", announced - 1
            if entry["term"] > previous["term"]:
                latest[entry["group"]] = entry
            yield entry | {"cause": cause}

    def elected(self, begin, end, cause):
        return [e for e in self.elections if begin <= e["time"] < end and e["cause"] == cause]

    def leaders(self, when):
        winners = {e["group"]: e["at"] for e in sorted(self.elections, key=lambda e: e["term"]) if e["time"] <= when}
        return [list(winners.values()).count(name) for name in SERVERS]

    def steps(self, figure, begin, end):
        return [n for sale in self.sales for n in sale["steps"][figure][int(begin / STEP):int(end / STEP)]]

    def total(self, figure, begin=0, end=None):
        return sum(self.steps(figure, begin, end or self.seconds))

    def rate(self, figure, begin, end):
        return round(self.total(figure, begin, end) / (end - begin))

    def worst(self, figure, begin=0, end=None):
        return max(self.steps(figure, begin, end or self.seconds), default=0)

    def quantile(self, share):
        """Of the time after the warm-up, in ms. A refused operation counts as infinitely late."""
        buckets = sorted(bucket for sale in self.sales for bucket in sale["histogram"])
        left = share * (sum(n for _, n in buckets) + self.total("refused", WARMUP))
        for micros, n in buckets:
            left -= n
            if left <= 0:
                return f"{micros / 1000:.1f}"
        return "never"

    def usual(self):
        upsets = [(f["at"] - BEFORE, f["until"] + SETTLE) for f in self.faults]
        upsets += [(SURGE_AT, self.seconds)] * (self.plan["case"] == "surge")
        calm = [t for t in range(WARMUP, self.seconds - 1, 2) if all(t + 2 <= begin or end <= t for begin, end in upsets)]
        return round(statistics.median(self.worst("slowest", t, t + 2) for t in calm))

    def cpu(self, machine, column, begin=0, end=None):
        return statistics.mean(sample[column] for sample in self.records[machine]["cpu"][begin:end])


def table(rows, notes=()):
    rows = [[str(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*rows)]
    for (first, *rest), note in itertools.zip_longest(rows, notes, fillvalue=""):
        print("  ".join([first.ljust(widths[0]), *map(str.rjust, rest, widths[1:]), note]).rstrip())


def spaced(numbers):
    return " ".join(f"{n:2}" for n in numbers)


def tally(words):
    return ", ".join(f"{n} {word}" for word, n in collections.Counter(words).most_common())


def print_summary(runs):
    rows = [["run", "served/s", "refused", "wrong", "p50", "p99", "slowest", "usual", "verdict", "unexplained", "steal", ""]]
    for run in sorted(runs, key=lambda run: run.plan["name"].split(":", 1)[1]):
        if not run.sales:
            rows.append([f"{run.number}. {run.plan['name']}"] + ["-"] * 10 + ["PROBLEM"])
            continue
        steal = max((run.cpu(name, 1) for name in run.machines if name in SERVERS), default=0)
        rows.append([f"{run.number}. {run.plan['name']}", f"{run.rate('served', WARMUP, run.seconds):,}", f"{run.total('refused'):,}",
                     sum(sale["violations"]["count"] for sale in run.sales), run.quantile(0.5), run.quantile(0.99),
                     run.worst("slowest"), run.usual(), run.worst("verdict"), len(run.elected(0, run.seconds, None)), f"{steal:.0f}%",
                     "PROBLEM" * bool(run.problems)])
    table(rows)


def print_details(run):
    print(f"\n{run.number}. {run.plan['name']}")
    for problem in run.problems:
        print("PROBLEM    ", problem)
    for column, name, form in (1, "steal, %", ".0f"), (0, "busy, %", ".0f"), (2, "cores used", ".1f"):
        print(f"{name:11}", "  ".join(f"{m} {run.cpu(m, column):{form}}" for m in run.machines if column < 2 or m in SERVERS))
    if not run.sales:
        return
    counts = sum((collections.Counter(sale["counts"]) for sale in run.sales), collections.Counter())
    print("generators ", f"ready after {max(sale['setup'] for sale in run.sales)} s; up to {run.worst('late')} ms late")
    print("refused    ", ", ".join(f"{counts[how]:,} {how}" for how in ("failed", "unknown", "unanswered", "dropped")) +
          f"; {run.total('refused', 0, WARMUP):,} in the warm-up; {counts['not_applied']:,} writes were not applied at first")
    for example in [sale["example_failure"] for sale in run.sales if sale["example_failure"]][:1]:
        print("such as    ", example)
    fault, planned, unexplained = (run.elected(0, run.seconds, cause) for cause in ("fault", "planned", None))
    for example in [example for sale in run.sales for example in sale["violations"].get("examples", [])][:3]:
        print("WRONG      ", example)
    print("elections  ", f"{len(fault)} for faults, {len(planned)} planned, unexplained: {tally(e['predecessor'] for e in unexplained) or 0}")
    print("leaders    ", f"{spaced(run.leaders(0))} at the opening, {spaced(run.leaders(run.seconds))} at the end")
    if run.plan["case"] == "surge":
        print_surge(run)
    elif run.faults:
        print_faults(run)
    if "check" in run.records:
        print(run.records["check"]["check"].rstrip())


def print_faults(run):
    """A fault's figures are of all the time until the next one."""
    begins = [fault["at"] - BEFORE for fault in run.faults]
    rows = [["fault", "at, s", "led", "slowest", "over usual", "refused", "unexplained", "leaders 4 s after", "of share"],
            ["before", "", "", run.worst("slowest", 0, begins[0]), "", f"{run.total('refused', 0, begins[0]):,}", len(run.elected(0, begins[0], None)), "", ""]]
    for fault, begin, end in zip(run.faults, begins, begins[1:] + [run.seconds]):
        slowest, leaders = run.worst("slowest", begin, end), run.leaders(fault["until"] + SETTLE)
        rows.append([f"{fault['kind']} {SERVERS[fault['server']]}", fault["at"], run.leaders(begin)[fault["server"]], slowest, f"{slowest - run.usual():+}",
                     f"{run.total('refused', begin, end):,}", len(run.elected(begin, end, None)), spaced(leaders),
                     f"{max(leaders) * len(SERVERS) / max(1, sum(leaders)):.2f}"])
    table(rows)


def print_surge(run):
    end = SURGE_AT + SURGE_FOR
    served, limit = run.rate("served", SURGE_AT, end), 2 * run.usual()
    steps = (i * STEP for i in range(int(end / STEP), int((run.seconds - 2) / STEP) + 1))
    calm = [t for t in steps if not run.total("refused", t, t + 2) and run.worst("slowest", t, t + 2) <= limit]
    again = f"{calm[0] - end} s after it, with {run.total('refused', calm[0]):,} refused later" if calm else "never"
    print("surge      ", f"{served:,} served a second, {served / run.plan['rate']:.0%} of capacity, of which {run.rate('committed', SURGE_AT, end):,} "
          f"committed writes; usual again {again}")


def print_timeline(run, begin, end):
    rows = [["s", "served/s", "refused", "slowest", "late", "steal", "fault/planned/other", "leaders"]]
    notes = [""]
    for t in (i / 2 for i in range(int(2 * max(0, begin)), int(2 * min(end, run.seconds)))):
        elections = [len(run.elected(t, t + 0.5, cause)) for cause in ("fault", "planned", None)]
        steal = max(run.cpu(name, 1, int(t), int(t) + 1) for name in run.machines)
        rows.append([t, f"{run.rate('served', t, t + 0.5):,}", run.total("refused", t, t + 0.5) or "", run.worst("slowest", t, t + 0.5),
                     run.worst("late", t, t + 0.5), steal, "/".join(map(str, elections)) if any(elections) else "", spaced(run.leaders(t + 0.5))])
        words = [f"{f['kind'].upper()} s{f['server']}" + " ENDS" * (f["until"] == t) for f in run.faults if t in (f["at"], f["until"])]
        lines = collections.Counter(describe(e) for e in run.log if t <= e["time"] < t + 0.5 and e["msg"] != "elected leader")
        notes.append("; ".join(words + [line + f" x{n}" * (n > 1) for line, n in lines.items()]))
    table(rows, notes)


def describe(entry):
    """Returns a log line in short. It leaves out what differs between groups, so that like lines can be counted."""
    fields = {key: value for key, value in entry.items() if key not in ("time", "level", "msg", "at", "group", "term")}
    for key in set(fields) & {"lag", "timeout"}:
        fields[key] = f"{fields[key] / 1e6:.0f}ms" if isinstance(fields[key], int) else fields[key]
    return " ".join([entry["at"], entry["msg"]] + [f"{key}={value}" for key, value in fields.items()])


def read_runs(folders):
    records = collections.defaultdict(dict)
    for path in (path for folder in folders for path in folder.rglob("*.json.gz")):
        record = json.loads(gzip.decompress(path.read_bytes()))
        records[record["run"]["start"], record["run"]["name"]][record["machine"]] = record
    runs = [Run(records[key]) for key in sorted(records)]
    for number, run in enumerate(runs, 1):
        run.number = number
    return runs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=pathlib.Path, help="searched at any depth for the machines' records")
    parser.add_argument("--timeline", type=int, metavar="N", help="print run number N by the half second")
    parser.add_argument("--between", type=float, nargs=2, default=(0, math.inf), metavar="SECONDS", help="limits the timeline")
    args = parser.parse_args()
    runs = read_runs(args.folders)
    if not runs or not 0 <= (args.timeline or 0) <= len(runs):
        parser.error(f"those folders have {len(runs)} runs")
    if args.timeline:
        return print_timeline(runs[args.timeline - 1], *args.between)
    print_summary(runs)
    for run in runs:
        print_details(run)


if __name__ == "__main__":
    main()
