"""Tells the checker which instances of the invariants each proof needs. Leaving one out can only make a proof fail."""

import collections
import itertools

from z3 import And, Implies, Int, Ints

import checker
from logic import parameters
from rejoin import actions, invariants, lemmas
from rejoin.state import State

a, b, i, j, k, t = Ints("a b i j k t")  # the goal's
c = Int("step.c")  # the action's


# What a proof speaks of: candidacies, changes of members, and entries as pairs of a leader and an index.
Terms = collections.namedtuple("Terms", "candidacies changes entries")


def if_parent_is_earlier(s, hypothesis):
    """Guards the hypothesis of an induction on b's term, which speaks of b's parent."""
    term = s.candidate_term[s.parent[b]]
    return Implies(And(0 <= term, term < s.candidate_term[b]), hypothesis)


class Rejoin(checker.Model):
    actions = actions.action
    assumptions, invariants, lemmas = invariants.assumption, invariants.invariant, lemmas.lemma

    # The model treats all replicas alike. So one acts, and a goal is proved for it and for one other.
    actors, observed = [0], [0, 1]

    def __init__(self, replicas, without=None):
        self.name = f"rejoin, {replicas} replicas"
        self.state = State(replicas, without)

    def action_values(self, parameter):
        return self.actors if parameter == "r" else super().action_values(parameter)

    def goal_values(self, parameter):
        return self.observed if parameter == "r" else super().goal_values(parameter)

    def instances(self, s, subject, fact):
        terms = self.terms(s, subject.__name__ if subject else None)
        changes = terms.changes + [change - 1 for change in terms.changes if fact in self.assumptions]
        values = {"r": s.replicas, "a": terms.candidacies, "b": terms.candidacies, "j": changes, "k": changes}
        values["t"] = [t] + [s.candidate_term[leader] for leader, _ in terms.entries]
        names = parameters(fact)
        if "i" not in names:
            return itertools.product(*[values[name] for name in names])
        # An index goes with its own term, or with its own leader.
        if "t" in names:
            entries = [{"t": t, "i": i}] + [{"t": s.candidate_term[leader], "i": index} for leader, index in terms.entries]
        else:
            entries = [{"a": leader, "i": index} for leader, index in terms.entries]
        return [
            arguments
            for entry in entries
            for arguments in itertools.product(*[[entry[name]] if name in entry else values[name] for name in names])
        ]

    def induction_hypothesis(self, s, lemma):
        if lemma is lemmas.contender_holds_earlier_changes:
            return [if_parent_is_earlier(s, lemma(s, s.parent[b], s.inherited_changes[b] + 1))]
        return []

    def terms(self, s, subject):
        """Returns what the proof of an action or a lemma speaks of."""
        config_a, config_b = s.election_config[a], s.election_config[b]
        committed = lambda change: (s.committer[change], s.change_index[s.committer[change], change])
        match subject:
            case None:
                return Terms([], [0], [])
            case "safe_entry_is_not_overwritten":
                return Terms([a, s.overwriter[s.candidate_term[a], i]], [], [(a, i)])
            case "trusted_replica_refuses_older_candidacies":
                return Terms([b], [], [(s.safe_entry_leader[r], s.safe_entry[r].index) for r in self.observed])
            case "contender_holds_its_members":
                return Terms([b, s.committer[config_b]], [config_b], [committed(config_b)])
            case "contender_holds_earlier_changes":
                missing = s.inherited_changes[b] + 1
                return Terms([b, s.parent[b], s.committer[missing]], [k, missing, config_b], [committed(missing)])
            case "contender_holds_safe_barrier":
                return Terms([a, b, s.committer[config_b]], [config_b, s.config[a], s.safe_config[a]], [(a, s.safe_barrier[a])])
            case "safe_barrier_defeats_older_candidacies":
                return Terms([a, b, s.parent[b]], [], [(a, i)])
            case "rivals_have_close_members":
                return Terms([a, b, s.committer[config_a]], [config_a], [])
            case "leader_has_no_rival":
                return Terms([a, b], [config_a, config_b], [])
            case "majority_answers_only_the_current_leader":
                successor = s.successor[s.candidate_term[a]]
                config = s.election_config[successor]
                return Terms([a, successor, s.committer[config]], [config, s.config[a]], [(a, i)])
            case "backed_entry_is_not_overwritten":
                overwriter = s.overwriter[s.candidate_term[a], i]
                config = s.election_config[overwriter]
                return Terms([a, overwriter, s.committer[config]], [config, s.config[a]], [(a, i)])
            case "tell_round" | "confirm_told_round":
                successor = s.successor[s.candidate_term[c]]
                config = s.election_config[successor]
                return Terms([a, b, c, successor, s.committer[config]], [config, s.config[c]], [(a, i)])
            case "restart" | "lose_disk" | "write_tombstone":
                return Terms([a, b, s.parent[a], s.successor[t]], [k], [(a, i)])
            case "campaign":
                config = Int("step.config")
                candidacies = [a, b, s.now, Int("step.parent"), s.committer[config]]
                return Terms(candidacies, [j, k, config, config_a, s.config[a]], [(a, i)])
            case "grant_vote":
                backed = [(s.safe_entry_leader[r], s.safe_entry[r].index) for r in self.actors]
                return Terms([a, b, c] + [leader for leader, _ in backed], [k], [(a, i)] + backed)
            case "win_warm" | "win_cold":
                config = s.election_config[c]
                candidacies = [a, b, c, s.committer[config], s.successor[t], s.successor[s.candidate_term[a]]]
                return Terms(candidacies, [k, config, config_a], [(a, i)])
            case "commit" | "pass_cold_barrier":
                changes = [j, k, s.config[c], s.config[c] + 1, config_a, s.config[a]]
                return Terms([a, b, c, s.committer[s.config[c] + 1]], changes, [(a, i), (c, Int("step.index"))])
        grants = [s.grant[r] for r in self.actors]
        return Terms([a, b, c, *grants], [k, s.config[c], s.config[c] + 1], [(a, i), (c, Int("step.index"))])
