"""For each rule of fences, a run in which a bare majority believes an old copy without it."""

from typing import Any

import runs
from fences.invariants import only_the_last_counted_chain_is_believed
from fences.model import Fences

examples = runs.Examples("fences")

Broken = tuple[runs.Run, Any]


def served_elsewhere(without: str | None) -> runs.Run:
    """Peer 3 has heard nothing of it."""
    g = runs.Run(Fences(without))
    g.renew_proof(1)
    g.start_without_proof()
    g.knock()
    for peer in range(3):
        g.back(peer)
    g.count_without_proof()
    return g


def original_returns(g: runs.Run) -> Broken:
    g.start_beside_mark(0)
    g.count_proof()
    return g, only_the_last_counted_chain_is_believed(g.s)


@examples.counterexample("a backer knows the fence")
def mark_alone(without: str | None) -> Broken:
    return original_returns(served_elsewhere(without))


@examples.counterexample("the mark keeps the fence")
def backer_restarts(without: str | None) -> Broken:
    g = served_elsewhere(without)
    g.restart_peer(0)
    return original_returns(g)


@examples.counterexample("proofs and vouches do not add up")
def backer_reboots_and_is_vouched_for(without: str | None) -> Broken:
    g = served_elsewhere(without)
    g.lose_mark(0)
    return original_returns(g)


@examples.counterexample("a start without a proof learns its leader's fences")
def backer_reboots_and_rejoins(without: str | None) -> Broken:
    g = served_elsewhere(without)
    g.lose_mark(0)
    g.rejoin_peer(0)
    return original_returns(g)


@examples.counterexample("a leader that may have forgotten raises a fence for all")
def backer_reboots_and_elects_its_leader(without: str | None) -> Broken:
    g = served_elsewhere(without)
    g.lose_mark(0)
    g.elect_knowing_the_fences(0, 3)
    g.rejoin_peer(0)
    return original_returns(g)


@examples.tour
def tour(without: str | None) -> runs.Run:
    g = served_elsewhere(without)
    g.lose_mark(0)
    g.elect_knowing_the_fences(1, 3)
    g.elect_and_fence_all(0, 3)
    g.rejoin_peer(0)
    g.raise_fence(3, 2)
    g.renew_proof(g.s.fence[0])
    g.restart_peer(1)
    g.start_beside_mark(g.s.chain)
    g.count_proof()
    return g
