"""The steps of the group. Each names the Go code that it models.

p is a peer and c a chain. s.has_rule marks a rule that examples.py takes out.
"""

from typing import Any

from z3 import And, Or

from fences.state import MAJORITY, PEERS
from logic import Registry, at_least, larger

action = Registry()


@action
def start_without_proof(s: Any) -> None:
    """Mark.Begin: another machine, another place for marks, or no mark at all."""
    s.chain, s.barrier = s.now, 0


@action
def start_beside_mark(s: Any, c: Any) -> None:
    """Mark.Resume, with the folder as that chain left it."""
    s.require(c < s.now)
    s.chain, s.barrier = c, 0


@action
def knock(s: Any) -> None:
    """Gate.Fences, and Ballot.Fences."""
    s.barrier, s.leaders_fence = s.now, s.now
    s.backs.assign_where(lambda p: True, False)


@action
def back(s: Any, p: Any) -> None:
    """Replica.hearFences and Replica.receiveRecount, before the reply. Replica.acksUnknownFence drops any other.

    A peer that has since elected another leader no longer answers this one.
    """
    s.require(s.barrier > 0, s.voted_at[p] < s.barrier)
    s.backs[p] = True
    if s.has_rule("a backer knows the fence"):
        s.fence[p] = larger(s.fence[p], s.barrier)


@action
def count_without_proof(s: Any) -> None:
    """Gate.safe. A trusted majority, and one voter more than a majority, each have a majority besides the mover."""
    s.require(s.barrier > 0, at_least(MAJORITY, [s.backs[p] for p in PEERS]))
    s.counted_chain, s.counted_at = s.chain, s.barrier
    for p in PEERS:
        s.backed_counted[p] = s.backs[p]


def vote(s: Any, p: Any, q: Any) -> None:
    """The smallest quorum has the mover, and two peers."""
    s.require(Or([And(p == x, q == y) for x in PEERS for y in PEERS if x != y]))
    s.voted_at[p], s.voted_at[q] = s.now, s.now


@action
def elect_knowing_the_fences(s: Any, p: Any, q: Any) -> None:
    """Count.knowsFences. Each vote carries its voter's fences."""
    vote(s, p, q)
    if s.has_rule("a leader that may have forgotten raises a fence for all"):
        s.require(s.has_rejoined[p], s.has_rejoined[q])
    s.leaders_fence = larger(s.fence[p], s.fence[q])


@action
def elect_and_fence_all(s: Any, p: Any, q: Any) -> None:
    """Ballot.fencesAll."""
    vote(s, p, q)
    s.leaders_fence = s.now


@action
def raise_fence(s: Any, p: Any, index: Any) -> None:
    """Replica.foldFences, a full list in Proof.Raise, or hearsay."""
    s.fence[p] = larger(s.fence[p], index)


@action
def renew_proof(s: Any, index: Any) -> None:
    """Proof.Renew."""
    s.require(index < s.now, s.chain == s.counted_chain)
    s.trusted_at[s.chain] = index


@action
def count_proof(s: Any) -> None:
    """Count.Enough, by proofs. Whoever counts has heard the fence of each voter that it counts."""
    only_rejoined = s.has_rule("proofs and vouches do not add up")
    agrees = [And(s.has_rejoined[p] if only_rejoined else True, s.fence[p] <= s.trusted_at[s.chain]) for p in PEERS]
    s.require(at_least(MAJORITY - 1, agrees))
    s.was_fooled = Or(s.was_fooled, s.chain != s.counted_chain)


@action
def restart_peer(s: Any, p: Any) -> None:
    """replica.New, with its mark."""
    if not s.has_rule("the mark keeps the fence"):
        s.fence[p] = 0


@action
def lose_mark(s: Any, p: Any) -> None:
    s.fence[p], s.has_rejoined[p] = 0, False


@action
def rejoin_peer(s: Any, p: Any) -> None:
    """Replica.trust, for a start without a proof. It has acknowledged its own barrier, which came with all its leader's fences."""
    s.has_rejoined[p] = True
    if s.has_rule("a start without a proof learns its leader's fences"):
        s.fence[p] = larger(s.fence[p], s.leaders_fence)
