"""The steps of a node and of its group. Each names the Go code that it models, in internal/core/host.

r is a replica's ID and e an epoch. s.has_rule marks a rule that examples.py takes out.
"""

from z3 import And, Or

from logic import Registry, choose, larger
from tombstones.state import NONE

action = Registry()


@action
def change_members(s, r):
    """A change commits. It adds a replica on this node, removes it, or does neither. A swap does neither, and its end is a removal."""
    member, epoch = s.member_at[s.epoch], s.epoch + 1
    s.require(Or(r == member, r == NONE, And(member == NONE, r == epoch)))
    s.epoch, s.member_at[epoch] = epoch, r
    s.was_added[epoch] = r == epoch


@action
def create(s, r):
    """group.create, on the word of any leader or map, however stale."""
    s.require(s.was_added[r], r > s.latest)
    _create(s, r)


def _create(s, r):
    s.replica, s.latest, s.trusted, s.has_run[r] = r, r, False, True


@action
def retire(s):
    """group.retire."""
    s.replica, s.trusted = NONE, False


@action
def sync(s):
    s.stored_latest, s.stored_replica = s.latest, s.replica
    s.tombstone_is_durable = True


@action
def become_trusted(s, e):
    """Replica.trust. The rejoin model gives the first guard: the leader that admits a start was current at that start.

    So its log has every change that had committed by then, and it has applied all but the last at most.
    It admits only members. A blank replica is not trusted until its disk says so.
    """
    s.require(s.epoch_at_start - 1 <= e, 0 <= e, e <= s.epoch, s.member_at[e] == s.replica, s.replica != NONE)
    s.require(s.stored_replica == s.replica)
    s.trusted, s.forgot[s.replica] = True, False


@action
def reply_members(s, e):
    """Replica.receiveMembersRequest. The rejoin model gives the guard: a confirmed read is current."""
    s.require(0 <= e, e <= s.epoch)
    if s.has_rule("the members are confirmed by a read"):
        s.require(e >= s.epoch_at_start)
    s.replied[e] = True


@action
def receive_members(s, e):
    """group.receiveMembers, where it writes a tombstone. Where it creates a replica, that is the step create."""
    s.require(s.replied[e], s.replica == NONE)
    s.latest, s.confirmed, s.tombstone_is_durable = larger(s.latest, e), True, False


@action
def rejoin(s):
    """group.rejoined. From here on, another node's disk may be lost."""
    is_durable = s.tombstone_is_durable if s.has_rule("the tombstone is durable") else True
    is_restored = And(s.confirmed, is_durable) if s.has_rule("tombstones are restored") else True
    s.require(choose(s.replica == NONE, is_restored, s.trusted))
    s.disk_is_lost = False


@action
def restart(s):
    """Host.Start."""
    s.latest, s.replica, s.epoch_at_start = s.stored_latest, s.stored_replica, s.epoch
    s.trusted = s.confirmed = False
    s.replied.assign_where(lambda e: True, False)


@action
def lose_disk(s, r, latest):
    """A start from an empty disk, or from any that the node has had."""
    s.require(0 <= latest, latest <= s.epoch, Or(r == NONE, And(r == latest, s.has_run[r])))
    s.stored_latest, s.stored_replica, s.disk_is_lost = latest, r, True
    s.forgot = s.clone().has_run
    restart(s)
