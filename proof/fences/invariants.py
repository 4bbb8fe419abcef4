"""What holds in every state. p is any peer, and c any chain."""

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


@invariant
def counted_fence_has_a_majority(s: Any) -> Any:
    return at_least(MAJORITY, [s.backed[p] >= s.counted_at for p in PEERS])


@invariant
def rejoined_peer_knows_what_it_backed(s: Any, p: Any) -> Any:
    return And(s.backed[p] < s.now, Implies(s.has_rejoined[p], s.fence[p] >= s.backed[p]))


# The promise.


@invariant
def only_the_last_counted_chain_is_believed(s: Any) -> Any:
    return Not(s.was_fooled)
