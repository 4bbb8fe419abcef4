"""For each rule of a salvage, a run that breaks a promise without it."""

from typing import Any

import runs
from salvage import invariants as promises
from salvage.model import Salvage

examples = runs.Examples("salvage")

SURVIVORS, GONE = (0, 1, 2), (3, 4)

Broken = tuple[runs.Run, Any]


def replicate(g: runs.Run, entry: int, voters: tuple[int, ...] = SURVIVORS) -> None:
    g.propose()
    for voter in voters:
        g.acknowledge(voter, entry)


def sealed(without: str | None) -> runs.Run:
    """A write and the seal have committed, and voter 0 alone has applied them."""
    g = runs.Run(Salvage(without))
    replicate(g, 1)
    g.commit_write(1)
    replicate(g, 2)
    g.commit_seal(2)
    g.apply(0, 2)
    return g


@examples.counterexample("a seal refuses writes")
def write_after_the_copy(without: str | None) -> Broken:
    g = sealed(without)
    g.copy_sealed(0)
    replicate(g, 3)
    g.commit_write(3)
    return g, promises.sealed_copy_has_every_write(g.s)


@examples.counterexample("a seal refuses reads")
def read_beside_a_successor(without: str | None) -> Broken:
    g = sealed(without)
    g.copy_sealed(0)
    g.read(0)
    return g, promises.sealed_group_is_not_read_after_its_copy(g.s)


@examples.counterexample("the source has applied the seal")
def copy_of_a_follower_that_lags(without: str | None) -> Broken:
    g = sealed(without)
    g.copy_sealed(1)
    return g, promises.sealed_copy_has_every_write(g.s)


def gone_nodes_return(g: runs.Run) -> Broken:
    for voter in GONE:
        g.name_gone(voter)
    g.copy_frozen()
    g.restart(0)
    replicate(g, 1, (0, *GONE))
    g.commit_write(1)
    return g, promises.later_commit_needs_a_majority_named_gone(g.s)


@examples.counterexample("a freeze is durable")
def survivor_restarts(without: str | None) -> Broken:
    g = runs.Run(Salvage(without))
    for voter in SURVIVORS:
        g.freeze(voter)
    return gone_nodes_return(g)


@examples.counterexample("every survivor is frozen")
def only_the_source_is_frozen(without: str | None) -> Broken:
    g = runs.Run(Salvage(without))
    g.store_freeze(1)
    g.freeze(1)
    return gone_nodes_return(g)


@examples.tour
def tour(without: str | None) -> runs.Run:
    g = runs.Run(Salvage(without))
    g.read(0)
    replicate(g, 1)
    g.commit_write(1)
    replicate(g, 2)
    g.commit_seal(2)
    g.apply(0, 2)
    g.copy_sealed(0)
    for voter in GONE:
        g.name_gone(voter)
    for voter in SURVIVORS:
        g.store_freeze(voter)
        g.freeze(voter)
    g.restart(0)
    g.copy_frozen()
    return g
