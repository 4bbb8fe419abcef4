"""For each rule of the mark, a run in which an old copy has a proof without it."""

from typing import Any

import runs
from sync_mark.invariants import lost_disk_has_no_proof
from sync_mark.model import SyncMark

examples = runs.Examples("sync_mark")

Broken = tuple[runs.Run, Any]


def acknowledged_a_batch(without: str | None, marked: bool = True) -> runs.Run:
    g = runs.Run(SyncMark(without))
    g.start()
    g.become_trusted()
    g.renew_proof()
    g.sync()
    if marked:
        g.advance_mark()
    g.speak()
    return g


def start_on(g: runs.Run, chain: int, end: int) -> Broken:
    g.crash()
    g.put_in_place(chain, end)
    g.start()
    return g, lost_disk_has_no_proof(g.s)


@examples.counterexample("the mark advances first")
def crash_before_the_mark(without: str | None) -> Broken:
    return start_on(acknowledged_a_batch(without, marked=False), chain=1, end=0)


@examples.counterexample("the folder names the chain")
def another_log_of_the_same_length(without: str | None) -> Broken:
    return start_on(acknowledged_a_batch(without), chain=7, end=1)


@examples.counterexample("a mark that does not fit is emptied")
def old_copy_at_its_second_start(without: str | None) -> Broken:
    g, _ = start_on(acknowledged_a_batch(without), chain=1, end=0)
    return start_on(g, chain=2, end=0)


@examples.counterexample("only a trusted replica gets a proof")
def old_copy_that_has_not_rejoined(without: str | None) -> Broken:
    g, _ = start_on(acknowledged_a_batch(without), chain=1, end=0)
    g.renew_proof()
    return start_on(g, chain=2, end=0)


@examples.tour
def tour(without: str | None) -> runs.Run:
    g, _ = start_on(acknowledged_a_batch(without), chain=1, end=1)
    g.reboot()
    return g
