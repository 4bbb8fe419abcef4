"""For each rule about tombstones, a run in which a removed replica comes back without it."""

import runs
from tombstones.invariants import forgetful_replica_never_runs_again
from tombstones.model import Tombstones
from tombstones.state import NONE

examples = runs.Examples("tombstones")

REMOVED = 1  # a replica's ID


def wiped_after_a_removal(without):
    g = runs.Run(Tombstones(without))
    g.change_members(REMOVED)
    g.create(REMOVED)
    g.sync()
    g.become_trusted(1)
    g.change_members(NONE)
    g.retire()
    g.sync()
    g.lose_disk(NONE, NONE)
    return g


def deposed_leader_wakes(g):
    g.create(REMOVED)
    return g, forgetful_replica_never_runs_again(g.s, REMOVED)


@examples.counterexample("tombstones are restored")
def fourth_hole(without):
    g = wiped_after_a_removal(without)
    g.rejoin()
    return deposed_leader_wakes(g)


@examples.counterexample("the members are confirmed by a read")
def map_older_than_the_replica(without):
    g = wiped_after_a_removal(without)
    g.reply_members(0)
    g.receive_members(0)
    g.sync()
    g.rejoin()
    return deposed_leader_wakes(g)


@examples.counterexample("the tombstone is durable")
def power_cut_after_rejoining(without):
    g = wiped_after_a_removal(without)
    g.reply_members(2)
    g.receive_members(2)
    g.rejoin()
    g.restart()
    return deposed_leader_wakes(g)


@examples.tour
def tour(without):
    g = wiped_after_a_removal(without)
    g.restart()
    g.reply_members(2)
    g.receive_members(2)
    g.sync()
    g.rejoin()
    return g
