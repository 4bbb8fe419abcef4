"""The state of one group of five voters while its cluster is salvaged.

It takes from the rejoin model that there is one committed log. Entries are numbered in the order of their proposal.
"""

import logic
from logic import Variable

VOTERS = range(5)
MAJORITY = 3


class State(logic.State):
    # The group.
    proposed = Variable(0)
    acknowledged = Variable(False, keys=2)  # by voter and entry; the message may arrive at any later time
    committed = Variable(0)
    applied = Variable(0, keys=1)
    last_write = Variable(0)  # the last entry that changed a key
    seal = Variable(0)  # its entry, or 0

    # The nodes.
    is_named_gone = Variable(False, keys=1)  # it may run all the same
    freeze_is_stored = Variable(False, keys=1)
    is_frozen = Variable(False, keys=1)
    has_confirmed = Variable(False, keys=1)  # that it is frozen

    # The file.
    has_sealed_copy = Variable(False)
    copy_index = Variable(0)
    has_frozen_copy = Variable(False)

    # Ghosts.
    proposed_before_copy = Variable(0)
    was_read_after_copy = Variable(False)
