"""The sequences of steps that the examples share."""

import z3

import runs
from logic import Table
from rejoin.state import NONE


class Group(runs.Run):
    """A run of one group. configs lists the voters after each change of members, and joint the changes that are swaps."""

    def __init__(self, model, *configs, joint=()):
        super().__init__(model)
        self.configs = configs
        self.s.node = Table(lambda r: r)
        self.s.is_voter = Table(lambda k, r: number(r) in configs[number(k)])
        self.s.is_joint = Table(lambda k: number(k) in joint)
        self.s.would_witness = Table(lambda c, r: False)

    def found(self, leader):
        """Elects the first leader, has every voter trusted, and returns that leader."""
        voters = self.configs[0]
        c = self.elect_cold(leader, 1, *voters)
        self.rejoin_cold(c, holders=voters)
        self.write(c, *voters)
        return c

    def run_for(self, candidate, term, *voters, **members):
        """Begins a candidacy, gives it the votes of voters, and returns it."""
        c, last_term = self.now(), number(self.s.last[candidate].term)
        is_parent = lambda x: z3.is_true(z3.simplify(z3.And(self.s.won[x], self.s.candidate_term[x] == last_term)))
        self.begin_campaign(candidate, term, next(filter(is_parent, range(c))), **members)
        for r in voters:
            self.grant_vote(r, c)
        return c

    def begin_campaign(self, candidate, term, parent, config=0, changes=None):
        self.campaign(self.s.last[candidate].term, self.s.last[candidate].index, term, parent, config, config if changes is None else changes)

    def elect(self, candidate, term, *voters, **members):
        """Elects a leader by trusted votes, and returns it."""
        c = self.run_for(candidate, term, *voters, **members)
        self.win_warm(c)
        return c

    def elect_cold(self, candidate, term, *voters, **members):
        """Elects a leader after a recount, and returns it."""
        c = self.run_for(candidate, term, *voters, **members)
        self.win_cold(c)
        return c

    def elect_witnessed(self, candidate, term, *voters):
        """Elects a leader after a recount, in which each voter that may witnesses its first barrier. Returns that leader."""
        c = self.run_for(candidate, term, *voters)
        self.s.would_witness.assign_where(lambda leader, r: leader == c, True)
        self.win_cold(c)
        return c

    def rejoin_at_first_barrier(self, c, *holders):
        """Has holders rejoin by the barrier that c chose when it won, and returns the index that they hold."""
        rejoiners = [r for r in holders if not self.is_trusted(r)]
        index = self.replicate(c, *holders)
        self.pass_cold_barrier(c, self.s.won_at[c])
        for r in rejoiners:
            self.admit(r, c)
            self.become_trusted(r)
        return index

    def replicate(self, c, *replicas):
        """Has replicas take and acknowledge a new entry of the leader c, and returns its index."""
        index = self.now() - 1
        for r in replicas:
            self.append(r, c, self.s.latest_barrier[c], index)
            if self.is_trusted(r):
                self.acknowledge(r, c, index)
            else:
                self.acknowledge_in_doubt(r, c, index)
        return index

    def write(self, c, *replicas):
        self.commit(c, self.replicate(c, *replicas))

    def change_members(self, c, *replicas):
        self.propose_change(c)
        self.write(c, *replicas)
        self.apply_change(c)

    def rejoin_warm(self, c, r, *majority):
        self.knock(r, c)
        self.write(c, r, *majority)
        self.admit(r, c)
        self.become_trusted(r)

    def rejoin_cold(self, c, holders, witnesses=()):
        """Has the holders that are in doubt rejoin by the cold path, and returns the index of their barrier."""
        rejoiners = [r for r in holders if not self.is_trusted(r)]
        for r in [*rejoiners, *witnesses]:
            self.knock(r, c)
        barrier = self.replicate(c, *holders)
        for r in witnesses:
            self.witness(c, r)
        self.pass_cold_barrier(c, barrier)
        for r in rejoiners:
            self.admit(r, c)
            self.become_trusted(r)
        return barrier

    def witness(self, c, r):
        self.hear_leader(r, c, self.s.latest_barrier[c])
        self.report_witness(r, c)

    def roll_back(self, r, earlier):
        """Starts r from its disk as it was in the state earlier."""
        self.lose_disk(r, earlier.term[r], earlier.vote[r], earlier.last[r].term, earlier.last[r].index)

    def wipe(self, r):
        self.lose_disk(r, 0, NONE, 0, 0)

    def is_trusted(self, r):
        return z3.is_true(z3.simplify(self.s.trusted[r]))

    def now(self):
        return number(self.s.now)


def number(term):
    return z3.simplify(term).as_long()
