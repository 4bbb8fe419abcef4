"""The timetable that every machine computes from the same arguments, and follows by its own clock."""
import re

WARMUP = 4  # seconds that are left out of the rate and the quantiles, but not out of the refusals
DRAIN = 3  # for the last answers
AUDIT = 4  # for reading the seats back
STEP = 0.25  # of the recorded timeline
SURGE_AT, SURGE_FOR = WARMUP + 6, 5

# For each kind of fault: how long it lasts, and how long after its start the next one comes.
KINDS = {"freeze": (2, 9), "cut": (2, 9), "kill": (2, 9), "delay": (4, 11)}
OUTSIDE = ("cut", "delay")  # these need the network's help
DELAY_MS = 80
TEN = ["freeze", "cut"] * 4 + ["delay"] * 2

RUN = re.compile(r"(\w+):(closed|ramp|faults|surge)(?::(\d+))?((?:\+\w+)*)")


def plan(words, start, setup):
    """Returns the runs that words name. A fault's times count from its run's "opens"; all others are Unix times."""
    runs = []
    for word in words:
        run = parse(word)
        opens = start + setup
        end = opens + run["seconds"] + DRAIN + AUDIT
        runs.append(run | {"number": len(runs) + 1, "start": start, "opens": opens, "end": end})
        start = end
    return runs


def parse(word):
    match = RUN.fullmatch(word)
    if not match or (match[2] == "closed") == bool(match[3]):
        raise ValueError(f"{word} is not a run; give it as in old:closed or new:ramp:1400000+even")
    case, options = match[2], match[4].split("+")[1:]
    kinds = [option for option in options if option not in ("even", "record")]
    if kinds and (case != "faults" or not set(kinds) <= set(KINDS)):
        raise ValueError(f"{word} has an unknown option; there are even, record and, for faults, {', '.join(KINDS)}")

    faults, seconds = [], WARMUP + 15
    if case == "surge":
        faults = [{"kind": "kill", "server": 1, "at": SURGE_AT + 2, "until": None}]
        seconds = SURGE_AT + SURGE_FOR + 10
    elif case == "faults":
        at = WARMUP + (8 if kinds else 33)
        for i, kind in enumerate(kinds or TEN):
            lasts, gap = KINDS[kind]
            faults.append({"kind": kind, "server": i % 5, "at": at, "until": at + lasts})
            at += gap
        seconds = at if kinds else WARMUP + 134
    return {"name": word, "label": match[1], "case": case, "rate": int(match[3] or 0),
            "options": options, "faults": faults, "seconds": seconds}
