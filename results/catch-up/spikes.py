#!/usr/bin/env python3
"""Tell the cost of catching up from the network's own stalls.

    spikes.py IMPACT.json RETRANSMITS...

IMPACT.json is the --out of 'verdict bench impact'; each RETRANSMITS is one machine's file from run.sh.
A step is 100 ms of the timeline. A spike is a step whose write p99 is over three times the usual p99.
"""
import datetime
import json
import statistics
import sys


def seconds(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def retransmits(paths):
    """Yield the times at which a machine noted that TCP had sent a packet again."""
    for path in paths:
        samples = [line.split() for line in open(path)]
        yield from (seconds(b[0]) for a, b in zip(samples, samples[1:]) if b[1] != a[1])


rows = json.load(open(sys.argv[1]))
faults = [fault for row in rows for fault in row["faults"]]
origin = seconds(faults[0]["start"]) - faults[0]["at_s"]
steps = [(origin + step["at_s"], step["p99_ms"]["write"] or float("inf")) for step in rows[0]["timeline"]]
losses = list(retransmits(sys.argv[2:]))
limit = 3 * rows[0]["usual_p99_ms"]["write"]


def report(name, chosen):
    spikes = [at for at, p99 in chosen if p99 > limit]
    explained = [at for at in spikes if any(0 <= loss - at < 0.5 for loss in losses)]
    median = statistics.median(p99 for _, p99 in chosen)
    print(f"{name:16}{len(chosen):6}{median:11.0f}{len(spikes):8}{len(explained):12}")


def between(start, end):
    return [(at, p99) for at, p99 in steps if start <= at < end]


print("                 steps  median p99  spikes  with a loss")
report("before", between(0, seconds(faults[0]["start"])))
for fault in faults:
    end = seconds(fault["end"])
    report(fault["kind"], between(end, max(seconds(fault["caught_up"]), end + 2)))
spans = [(seconds(f["start"]) - 0.3, seconds(f["start"]) + 1) for f in faults] + [(seconds(f["end"]), seconds(f["settled"])) for f in faults]
report("between faults", [(at, p99) for at, p99 in steps if not any(start <= at < end for start, end in spans)])
