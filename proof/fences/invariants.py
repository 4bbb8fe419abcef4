"""What holds in every state. p is a peer, and c any chain."""

from typing import Any

from z3 import And, Implies, Not, Or

from fences.state import MAJORITY, PEERS
from logic import Registry, at_least

invariant = Registry()


@invariant
def fences_rise(s: Any) -> Any:
    return And(0 < s.counted_at, s.counted_at < s.now, s.barrier < s.now, Or(s.barrier == 0, s.counted_at <= s.barrier))


@invariant
def fence_follows_the_proofs_of_other_chains(s: Any, c: Any) -> Any:
    return And(
        s.trusted_at[c] < s.now,
        Implies(c != s.counted_chain, s.trusted_at[c] < s.counted_at),
        Implies(And(c != s.chain, s.barrier > 0), s.trusted_at[c] < s.barrier),
    )


def is_remembered(s: Any, fence: Any, backers: Any) -> Any:
    """By the latest leader, and by each of its backers that has rejoined."""
    return And(s.leaders_fence >= fence, *[Implies(And(backers[p], s.has_rejoined[p]), s.fence[p] >= fence) for p in PEERS])


@invariant
def counted_fence_has_a_majority(s: Any) -> Any:
    return at_least(MAJORITY, [s.backed_counted[p] for p in PEERS])


@invariant
def counted_fence_is_remembered(s: Any) -> Any:
    return is_remembered(s, s.counted_at, s.backed_counted)


@invariant
def fence_that_may_yet_count_is_remembered(s: Any) -> Any:
    may_count = at_least(MAJORITY, [Or(s.backs[p], s.voted_at[p] < s.barrier) for p in PEERS])
    return Implies(And(s.barrier > 0, may_count), is_remembered(s, s.barrier, s.backs))


# The promise.


@invariant
def only_the_last_counted_chain_is_believed(s: Any) -> Any:
    return Not(s.was_fooled)
