"""The state of one group.

Time is a counter of steps. An entry's index is the time at which its leader appended it, so
"appended after this start" is a comparison of numbers. A log is known by its last entry.

A candidacy is named by the time at which it began. It and the leadership that it may win are
a process of their own, which never dies and never hears of a later term. That covers every pause.
Its requests arrive at any time and any number of times. Replies are recorded at once, and it
acts on them as late as it likes.

A ghost variable is there for the proof. No rule of the protocol reads it.
"""

from z3 import And, Implies, Not, Or

import logic
from logic import Entry, Variable, at_least

NONE = 0  # in place of a candidacy
FOUNDER = 0  # the leadership of term 0, which wrote the group's first snapshot and does nothing more


class State(logic.State):
    now = Variable(2)

    # By replica, on its disk.
    term = Variable(0, keys=1)
    vote = Variable(NONE, keys=1)
    last = Variable(Entry(0, 0), keys=1)
    destroyed = Variable(False, keys=1)  # its node has a tombstone for it

    # By replica, in its memory.
    start = Variable(1, keys=1)  # when it last started; stands for Self.nonce
    trusted = Variable(False, keys=1)
    vouched = Variable(False, keys=1)
    witnessed = Variable(Entry(0, 0), keys=1)
    received = Variable(Entry(0, 0), keys=1)  # the newest entry that it has taken, durable yet or not
    grant = Variable(NONE, keys=1)  # the candidacy whose recount it would answer
    admitted = Variable(False, keys=1)  # an Admit for this start has been sent

    # By replica, ghosts.
    lost = Variable(False, keys=1)  # its disk was lost, and it has not been trusted since
    top_term_at_start = Variable(0, keys=1)
    peak = Variable(Entry(0, 0), keys=1)  # the newest that last has been since the disk was lost, but for recent tails
    safe_entry = Variable(Entry(0, 0), keys=1)  # the newest safe barrier that it has backed
    safe_entry_leader = Variable(FOUNDER, keys=1)

    # By candidacy.
    exists = Variable(False, keys=1)
    candidate_term = Variable(0, keys=1)
    candidate_last = Variable(Entry(0, 0), keys=1)
    election_config = Variable(0, keys=1)
    inherited_changes = Variable(0, keys=1)  # how many changes of members its log holds
    won = Variable(False, keys=1)
    parent = Variable(FOUNDER, keys=1)  # ghost: the leader that appended candidate_last
    won_at = Variable(0, keys=1)  # ghost
    won_warm = Variable(False, keys=1)  # ghost

    # By candidacy and replica: rejoin.Ballot.
    voted = Variable(False, keys=2)
    voted_trusted = Variable(False, keys=2)
    elector = Variable(False, keys=2)  # ghost: the win rests on this vote
    would_witness = Variable(False, keys=2)  # its Reaffirm would arrive, and say Witness; fixed in advance and arbitrary

    # By leader.
    config = Variable(0, keys=1)  # how many changes of members it has applied
    logged_changes = Variable(0, keys=1)  # how many its log holds
    change_index = Variable(0, keys=2)  # by number: the first entry of its own term at or after that change
    commit = Variable(0, keys=1)
    latest_barrier = Variable(0, keys=1)
    safe_barrier = Variable(0, keys=1)  # Gate.safe holds for the barriers up to this one
    confirmed_round = Variable(0, keys=1)  # a round of reads is named by the time at which it began
    told_round = Variable(0, keys=1)  # some round of direct reads, in which it has answered with its row
    told_config = Variable(0, keys=1)  # the members that the asker counts for that round
    safe_config = Variable(0, keys=1)  # ghost: config, when safe_barrier last rose
    lost_node_at_barrier = Variable(0, keys=1)  # ghost: lost_node, when latest_barrier was chosen

    # By leader and replica: peer.match, readindex.Poll and rejoin.Rejoiner.
    match = Variable(0, keys=2)
    answered_round = Variable(0, keys=2)
    rejoiner_start = Variable(0, keys=2)
    rejoiner_barrier = Variable(0, keys=2)
    rejoiner_held = Variable(0, keys=2)
    rejoiner_witnessed = Variable(0, keys=2)
    rejoiner_vouched = Variable(False, keys=2)
    rejoiner_admitted = Variable(False, keys=2)
    backed_intact = Variable(0, keys=2)  # ghost: the most that it has held or witnessed while not lost

    # The members. Configuration k is what the first k committed changes lead to. These tables are
    # fixed in advance and arbitrary, within the assumptions in invariants.py.
    is_voter = Variable(True, keys=2)  # by configuration and replica
    is_joint = Variable(False, keys=1)  # by configuration: the voters of the one before it must agree too
    node = Variable(0, keys=1)  # by replica

    # Ghosts of the whole group.
    committed_changes = Variable(0)
    committer = Variable(FOUNDER, keys=1)  # by change: the leader of the earliest term that has committed it
    top_term = Variable(0)  # the highest that has had a leader
    successor = Variable(FOUNDER, keys=1)  # by term: the first candidacy to win any higher one
    overwriter = Variable(NONE, keys=2)  # by term and index: the leader of the earliest later term to begin with an older log
    lost_node = Variable(0)  # the last to lose its disk

    def __init__(self, replicas, without=None):
        super().__init__(without)
        self.replicas = range(replicas)

    def initial(self):
        s, anything = super().initial(), self.arbitrary()
        s.is_voter, s.node, s.would_witness = anything.is_voter, anything.node, anything.would_witness
        s.is_joint = anything.is_joint
        s.won[FOUNDER] = s.exists[FOUNDER] = True
        s.elector.assign_where(lambda c, r: c == FOUNDER, True)
        return s

    def end_step(self):
        self.now += 1

    def majority(self, config, agrees):
        """Says that agrees holds for a majority of a configuration's voters."""
        return self._quorum(config, agrees, by=1)

    def larger_quorum(self, config, agrees):
        """Says that agrees holds for one voter more than a majority."""
        return self._quorum(config, agrees, by=3)

    def majority_of_new_voters(self, config, agrees):
        """Is majority, as if no configuration were joint."""
        return self._outnumber(config, agrees, by=1)

    def _quorum(self, config, agrees, by):
        """Members.Count and rejoin.Tally count a shared vote instead. TestASharedVoteMakesTheQuorumsOfJointConsensus shows that it is the same."""
        before = Implies(self.is_joint[config], self._outnumber(config - 1, agrees, by))
        return And(self._outnumber(config, agrees, by), before)

    def _outnumber(self, config, agrees, by):
        ayes = [And(self.is_voter[config, r], agrees(r)) for r in self.replicas]
        not_noes = [Or(Not(self.is_voter[config, r]), agrees(r)) for r in self.replicas]
        return at_least(len(self.replicas) + by, ayes + not_noes)

    def may_seek(self, leader, r):
        """Says that the leader would take r's present start for a rejoiner."""
        return Not(self.destroyed[r])

    def is_leader(self, c):
        return And(self.won[c], c != FOUNDER)

    def entry(self, leader, index):
        return Entry(self.candidate_term[leader], index)

    def holds_change(self, leader, index, k):
        """Says that a log which ends with the leader's entry at index holds k changes of members, or more."""
        return And(k <= self.logged_changes[leader], self.change_index[leader, k] <= index)

    def is_overwritten(self, entry, by_term):
        """Says that a leader after the entry's term, up to by_term, began with a log older than entry."""
        leader = self.overwriter[entry.term, entry.index]
        return And(leader != NONE, self.candidate_term[leader] <= by_term)

    def may_vote_for(self, b, r):
        """Says that r's log may be old enough, when r is trusted, for it to vote for b."""
        return self.candidate_last[b] >= self.safe_entry[r]

    def backs_intact(self, leader, r, index):
        return Or(self.match[leader, r] >= index, self.backed_intact[leader, r] >= index)

    def is_current_seeker(self, leader, r):
        return self.rejoiner_start[leader, r] == self.start[r]
