"""The steps of recoveries, and the faults between them. Each names the Go code that it models.

n is a node, g a generation, r a replica, and c a retired copy. s.has_rule marks a rule that examples.py takes out.
A coordinator that is killed takes no further step, so that needs no action. Any number of them may run at once.
"""

from typing import Any

from z3 import And, Implies, Not, Or

from generations.invariants import is_committed, serves
from generations.state import NONE
from logic import Registry, choose, larger

action = Registry()


@action
def begin(s: Any, seen: Any, g: Any) -> None:
    """placement.BeginRecoveries, by a plan of any age. The new generation is odd, and may be far ahead."""
    s.require(g > s.generation, g % 2 == 1)
    if s.has_rule("a recovery begins by compare-and-set"):
        s.require(s.generation == seen)
    s.surprised = Or(s.surprised, s.generation != seen)
    s.generation, s.was_begun[g] = g, True


@action
def learn(s: Any, n: Any, g: Any) -> None:
    """group.learn, from a map or a message of any age."""
    s.require(is_committed(s, g))
    s.known[n] = larger(s.known[n], g)


@action
def sync(s: Any, n: Any) -> None:
    s.stored[n] = s.known[n]


@action
def keep_copy(s: Any, n: Any) -> None:
    """Store.KeepRetired."""
    s.require(s.replica[n] != NONE, s.replica[n] < s.known[n])
    s.retired[n, s.replica[n]] = True


@action
def release(s: Any, n: Any) -> None:
    """Host.Release, once its tombstone is durable."""
    s.require(s.replica[n] != NONE, s.replica[n] < s.known[n])
    if s.has_rule("a replica goes only once its copy is durable"):
        s.require(s.retired[n, s.replica[n]])
    s.replica[n], s.stored[n] = NONE, s.known[n]


@action
def report(s: Any, n: Any, g: Any) -> None:
    """Participant.Retire."""
    s.require(s.was_begun[g], s.known[n] == g, s.replica[n] == NONE)
    if s.has_rule("a node stores the generation before it reports"):
        s.require(s.stored[n] == g)
    s.reported[g, n], s.kept_disk[g, n] = s.start[n], True


@action
def choose_source(s: Any, g: Any, c: Any) -> None:
    """Coordinator.prepare. Only the one that began g comes here, and only once."""
    s.require(s.was_begun[g], s.source[g] == NONE, c != NONE)
    s.source[g] = c


@action
def order(s: Any, n: Any, g: Any) -> None:
    """Coordinator.prepare, for each new member."""
    s.require(s.source[g] != NONE, s.reported[g, n] != NONE, s.ordered[g, n] == NONE, Not(s.was_published[g + 1]))
    s.ordered[g, n] = s.reported[g, n]


@action
def bootstrap(s: Any, n: Any, g: Any) -> None:
    """Participant.Bootstrap and Host.Reserve, on an order that may be late or repeated."""
    s.require(s.ordered[g, n] != NONE, s.known[n] == g, s.replica[n] == NONE)
    if s.has_rule("an order to bootstrap names one start"):
        s.require(s.ordered[g, n] == s.start[n])
    s.bootstrapped_again = Or(s.bootstrapped_again, s.was_published[g + 1])
    s.replica[n], s.base[n], s.bootstrapped[g, n] = g + 1, s.source[g], True
    if s.has_rule("a replica is stored with its generation"):
        s.stored[n] = g
    else:
        s.stored[n] = 0


@action
def publish(s: Any, g: Any) -> None:
    """placement.FinishRecovery."""
    s.require(s.source[g] != NONE)
    if s.has_rule("every member is bootstrapped before the generation is published"):
        s.require_for_all(lambda n: Implies(s.ordered[g, n] != NONE, s.bootstrapped[g, n]))
    if s.has_rule("a recovery is published by compare-and-set"):
        s.require(s.generation == g)
    s.surprised = Or(s.surprised, s.generation != g)
    s.generation, s.was_published[g + 1] = g + 1, True


def _runs(s: Any, n: Any) -> Any:
    """Generation.Runs."""
    finished = s.known[n] % 2 == 0 if s.has_rule("no replica runs in an unfinished generation") else True
    return And(s.replica[n] >= s.known[n], finished)


@action
def send(s: Any, n: Any) -> None:
    """A replica votes, acknowledges or answers."""
    s.require(_runs(s, n))
    s.sent[s.known[n], s.replica[n]] = True


@action
def receive(s: Any, n: Any, g: Any, r: Any) -> None:
    """group.receive. Where it learns from the header, that is the step learn."""
    s.require(s.sent[g, r], _runs(s, n))
    if s.has_rule("a message of another generation is not acted on"):
        s.require(g == s.known[n])
    s.mixed = Or(s.mixed, r != s.replica[n])


@action
def create(s: Any, n: Any) -> None:
    """group.create, once its record is durable. The replica is blank, and the rejoin model says when it counts."""
    s.require(serves(s, s.known[n]), s.replica[n] == NONE)
    s.replica[n], s.base[n], s.stored[n] = s.known[n], NONE, s.known[n]


@action
def take_writes(s: Any, n: Any) -> None:
    s.require(s.replica[n] != NONE)
    s.held[n, s.replica[n]] = True


@action
def restart(s: Any, n: Any) -> None:
    """Host.Start. The node's map may be older than its log, so the model gives it none."""
    s.start[n], s.known[n] = s.start[n] + 1, s.stored[n]


@action
def lose_disk(s: Any, n: Any, g: Any, r: Any) -> None:
    """A start from an empty disk, or from any that the node could have had."""
    was_bootstrapped = And(s.bootstrapped[g, n], r == g + 1)
    s.require(is_committed(s, g), Or(r == NONE, was_bootstrapped, And(serves(s, r), r <= g)))
    s.replica[n], s.base[n], s.stored[n] = r, choose(was_bootstrapped, s.source[g], NONE), g
    s.retired.assign_where(lambda node, _: node == n, False)
    s.held.assign_where(lambda node, _: node == n, False)
    s.kept_disk.assign_where(lambda _, node: node == n, False)
    restart(s, n)
