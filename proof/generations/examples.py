"""For each rule of a recovery that accepts loss, a run that breaks a promise without it."""

from typing import Any

import runs
from generations import invariants as promises
from generations.model import Generations
from generations.state import NONE

examples = runs.Examples("generations")

A, B = 1, 2  # nodes
COPY = 7

Broken = tuple[runs.Run, Any]


def begun(without: str | None) -> runs.Run:
    """A and B have replicas, and only A hears that a recovery has begun."""
    g = runs.Run(Generations(without))
    for node in A, B:
        g.create(node)
        g.take_writes(node)
    g.begin(0, 1)
    g.learn(A, 1)
    return g


def ordered(without: str | None) -> runs.Run:
    g = begun(without)
    g.keep_copy(A)
    g.release(A)
    g.report(A, 1)
    g.choose_source(1, COPY)
    g.order(A, 1)
    return g


def published(without: str | None) -> runs.Run:
    g = ordered(without)
    g.bootstrap(A, 1)
    g.publish(1)
    g.learn(A, 2)
    return g


@examples.counterexample("a recovery begins by compare-and-set")
def second_operator_with_an_old_plan(without: str | None) -> Broken:
    g = published(without)
    g.begin(0, 3)
    return g, promises.no_recovery_undoes_one_that_it_did_not_see(g.s)


@examples.counterexample("a recovery is published by compare-and-set")
def first_coordinator_wakes(without: str | None) -> Broken:
    g = ordered(without)
    g.bootstrap(A, 1)
    g.begin(1, 3)
    g.publish(1)
    return g, promises.no_recovery_undoes_one_that_it_did_not_see(g.s)


@examples.counterexample("a replica goes only once its copy is durable")
def survivor_is_killed_while_it_retires(without: str | None) -> Broken:
    g = begun(without)
    g.release(A)
    return g, promises.no_data_is_deleted(g.s, A, 0)


@examples.counterexample("a node stores the generation before it reports")
def empty_survivor_restarts_and_joins_the_old_group(without: str | None) -> Broken:
    g = begun(without)
    g.lose_disk(A, 0, NONE)
    g.learn(A, 1)
    g.report(A, 1)
    g.restart(A)
    g.create(A)
    return g, promises.survivor_never_goes_back(g.s, A, 1)


@examples.counterexample("an order to bootstrap names one start")
def order_reaches_a_wiped_node(without: str | None) -> Broken:
    g = published(without)
    g.lose_disk(A, 1, NONE)
    g.bootstrap(A, 1)
    return g, promises.serving_replica_is_never_bootstrapped_again(g.s)


@examples.counterexample("a replica is stored with its generation")
def bootstrapped_node_restarts_with_an_old_map(without: str | None) -> Broken:
    g = ordered(without)
    g.bootstrap(A, 1)
    g.restart(A)
    g.send(A)
    return g, promises.unfinished_recovery_has_no_effect(g.s, 0, 2)


@examples.counterexample("no replica runs in an unfinished generation")
def failed_recovery_takes_effect(without: str | None) -> Broken:
    g = ordered(without)
    g.bootstrap(A, 1)
    g.send(A)
    return g, promises.unfinished_recovery_has_no_effect(g.s, 1, 2)


@examples.counterexample("every member is bootstrapped before the generation is published")
def published_with_no_replica(without: str | None) -> Broken:
    g = ordered(without)
    g.publish(1)
    return g, promises.published_at_full_strength(g.s, A, 1)


@examples.counterexample("a message of another generation is not acted on")
def old_member_returns(without: str | None) -> Broken:
    g = published(without)
    g.send(B)
    g.receive(A, 0, 0)
    return g, promises.generations_never_mix(g.s)


@examples.tour
def tour(without: str | None) -> runs.Run:
    g = published(without)
    g.sync(A)
    g.restart(A)
    g.send(A)
    g.lose_disk(B, 0, NONE)
    g.learn(B, 2)
    g.create(B)
    g.receive(B, 2, 2)
    return g
