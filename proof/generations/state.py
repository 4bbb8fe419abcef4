"""The state of one group, and of any number of nodes, through any number of recoveries that accept loss.

The placement group holds the group's generation. An odd one is an unfinished recovery, and the next number is what that
recovery publishes. In the code a replica's ID says which generation it is of. Here a replica is just that generation.
"""

import logic
from logic import Variable

NONE = -1  # in place of a replica, a source or a start


class State(logic.State):
    # The placement group.
    generation = Variable(0)
    was_begun = Variable(False, keys=1)  # by odd generation
    was_published = Variable(False, keys=1)  # by even generation, but for the first

    # The coordinator of each odd generation. It may stop for ever, or for any time, between two steps.
    source = Variable(NONE, keys=1)  # the copy that it has chosen
    reported = Variable(NONE, keys=2)  # by generation and node: the start that said that it has retired its replica
    ordered = Variable(NONE, keys=2)  # likewise: the start that was told to bootstrap
    bootstrapped = Variable(False, keys=2)  # likewise: the node has said that it did

    # Each node's disk.
    replica = Variable(NONE, keys=1)
    base = Variable(NONE, keys=1)  # the copy that the replica was bootstrapped from
    stored = Variable(0, keys=1)  # the generation in its log
    retired = Variable(False, keys=2)  # by node and replica

    # Each node's process.
    start = Variable(0, keys=1)
    known = Variable(0, keys=1)  # the latest generation that it has heard of

    # The network, which may repeat any message for ever.
    sent = Variable(False, keys=2)  # by the generation in the header, and the replica that sent it

    # Ghosts.
    held = Variable(False, keys=2)  # by node and replica: the present disk has had it
    kept_disk = Variable(False, keys=2)  # by generation and node: since it reported
    mixed = Variable(False)  # a replica has acted on a message from one of another generation
    bootstrapped_again = Variable(False)  # a replica was bootstrapped in a generation that may have served
    surprised = Variable(False)  # a recovery has ended a generation that its plan never saw
