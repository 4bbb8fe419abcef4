"""What holds of a node in every state. r is any replica's ID, and e any epoch."""

from z3 import And, Implies, Not, Or

from logic import Registry
from tombstones.state import NONE

invariant = Registry()


@invariant
def node_is_well_formed(s):
    return And(
        0 <= s.epoch_at_start, s.epoch_at_start <= s.epoch, s.member_at[0] == NONE,
        0 <= s.stored_latest, s.stored_latest <= s.latest, s.latest <= s.epoch,
        Or(s.replica == NONE, s.replica == s.latest), Or(s.stored_replica == NONE, s.stored_replica == s.stored_latest),
    )


@invariant
def replica_is_well_formed(s, r):
    return And(
        Implies(s.was_added[r], And(0 < r, r <= s.epoch, s.member_at[r] == r, s.member_at[r - 1] == NONE)),
        Implies(s.has_run[r], s.was_added[r]),
        Implies(s.forgot[r], And(s.has_run[r], r <= s.epoch_at_start)),
    )


@invariant
def member_is_the_last_added(s, e, r):
    is_member = And(0 <= e, e <= s.epoch, s.member_at[e] != NONE)
    return Implies(is_member, And(s.member_at[e] <= e, Implies(And(s.was_added[r], r <= e), r <= s.member_at[e])))


@invariant
def reply_is_current(s, e):
    return Implies(s.replied[e], And(s.epoch_at_start <= e, e <= s.epoch))


@invariant
def tombstone_covers_the_past(s):
    covers = lambda latest, replica: And(latest >= s.epoch_at_start, Or(replica == NONE, replica > s.epoch_at_start))
    is_stored = Implies(s.tombstone_is_durable, covers(s.stored_latest, s.stored_replica))
    return Implies(s.confirmed, And(covers(s.latest, s.replica), is_stored))


@invariant
def trusted_replica_is_the_last(s, r):
    return Implies(s.trusted, And(s.replica != NONE, s.stored_replica == s.replica, Implies(s.forgot[r], r < s.replica)))


# The promise.


@invariant
def forgetful_replica_never_runs_again(s, r):
    """Once the node has rejoined, such a replica is not running, is not on the disk, and cannot be created."""
    is_gone = And(s.replica != r, s.stored_replica != r, r <= s.stored_latest)
    return Implies(And(Not(s.disk_is_lost), s.forgot[r]), is_gone)
