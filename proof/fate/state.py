"""The state of one request ID in one group.

The model rests on the rejoin model: there is one committed log, its terms never fall, and each replica's
state is the result of a part of it. IDs do not affect each other, so one stands for all.
"""

from z3 import And, Or

import logic
from logic import Variable

HEAD = 0  # in place of a replica: the state after the whole committed log
ABSENT, COMMITTED, CANCELLED = range(3)  # what the outcome table has for the ID
MAX_LEAD, FENCE_MARGIN = 60_000, 1_000  # as in package kv


class State(logic.State):
    date = Variable(0)  # of the ID; arbitrary
    since = Variable(0)  # the term that every request under the ID names, or 0 for a bare ID; arbitrary
    is_brief = Variable(False)  # a node has made the ID up; arbitrary

    # By replica: kv.State, and the term of the last entry applied.
    applied_term = Variable(0, keys=1)
    time = Variable(0, keys=1)
    narrowing = Variable(0, keys=1)  # of the lead
    floor = Variable(0, keys=1)
    mark = Variable(0, keys=1)
    fence = Variable(0, keys=1)
    first_term = Variable(0, keys=1)
    outcome = Variable(ABSENT, keys=1)
    position = Variable(0, keys=1)
    threshold = Variable(0, keys=1)  # the minimum of the threshold on the ID's bucket, or 0
    priority = Variable(0, keys=1)  # of the ID's write, as that threshold judges it

    # By request. Any number of them, at any nodes, carry the ID.
    is_failfast = Variable(False, keys=1)  # arbitrary
    is_cancel = Variable(False, keys=1)  # arbitrary
    is_part = Variable(False, keys=1)  # of a sequence, whose own ID is another; arbitrary
    attempt_term = Variable(0, keys=1)  # proposal.term
    told_not_applied = Variable(False, keys=1)

    # By request and term. A message, once sent, may arrive at any time and any number of times.
    forwarded = Variable(False, keys=2)  # fenced to that term
    appended = Variable(False, keys=2)  # by that term's leader

    # The answers that replicas have sent.
    said_term_closed = Variable(False, keys=1)  # by term; this is also the answer to FATE
    said_cancelled = Variable(False)
    said_committed = Variable(False, keys=1)  # by position

    # Ghosts. They remember what a lossy recovery loses.
    next_position = Variable(1)
    executions = Variable(0)
    executed_request = Variable(0)
    executed_term = Variable(0)
    executed_position = Variable(0)
    cancelled = Variable(False)
    top_time = Variable(0)  # the latest group time of any committed entry
    top_term = Variable(0)  # the latest that any attempt is fenced to

    def initial(self):
        s, anything = super().initial(), self.arbitrary()
        s.date, s.is_failfast, s.is_cancel = anything.date, anything.is_failfast, anything.is_cancel
        s.since, s.is_part, s.is_brief = anything.since, anything.is_part, anything.is_brief
        return s

    def is_known(self, r, heeds_mark=True):
        """Says that fate.Recall gives an outcome, a threshold's refusal, or EXPIRED."""
        may_be_lost = And(self.since != 0, self.since < self.first_term[r])
        expired = [self.date < self.floor[r], self.date < self.fence[r], may_be_lost, And(heeds_mark, self.is_below_mark(r))]
        return Or(self.outcome[r] != ABSENT, self.is_below_threshold(r), *expired)

    def is_below_mark(self, r):
        return And(self.is_brief, self.date < self.mark[r])

    def is_below_threshold(self, r):
        return self.priority[r] < self.threshold[r]

    def is_ahead(self, r):
        """Says that the ID is dated too far ahead to be used yet."""
        return self.date > self.time[r] + self.lead(r)

    def lead(self, r):
        return MAX_LEAD - self.narrowing[r]
