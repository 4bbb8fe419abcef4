"""The state of one node's part in one group.

The rejoin model counts a lost disk as made up for when each replica that it held is trusted again, or can
never run again. This model shows that a node has reached that point when it says that it has rejoined.

A replica's ID is the index of the change that added it. A membership's epoch is the index of its last change.
"""

import logic
from logic import Variable

NONE = 0  # in place of a replica


class State(logic.State):
    # The committed members.
    epoch = Variable(0)
    member_at = Variable(NONE, keys=1)  # by epoch: this node's replica
    was_added = Variable(False, keys=1)  # by replica: on this node

    # The disk.
    stored_latest = Variable(NONE)
    stored_replica = Variable(NONE)  # NONE if there is only a tombstone

    # The process: host.group and host.rejoining.
    latest = Variable(NONE)
    replica = Variable(NONE)
    trusted = Variable(False)
    replied = Variable(False, keys=1)  # by epoch: a MembersReply for this start has been sent
    confirmed = Variable(False)
    tombstone_is_durable = Variable(False)  # the one that the reply led to

    # Ghosts.
    epoch_at_start = Variable(0)
    has_run = Variable(False, keys=1)  # by replica
    forgot = Variable(False, keys=1)  # by replica: it ran before a disk was lost, and has not been trusted since
    disk_is_lost = Variable(False)  # and the node has not rejoined since
