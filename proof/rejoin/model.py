"""Tells the checker which instances of the invariants each proof needs. A mistake here cannot make a false proof."""

import itertools

from z3 import And, Implies, Int, Ints

import checker
from logic import parameters
from rejoin import actions, invariants
from rejoin.state import State

a, b, i, j, k, t = Ints("a b i j k t")  # the goal's
c = Int("step.c")  # the action's


class Rejoin(checker.Model):
    actions = actions.action
    assumptions, invariants, lemmas = invariants.assumption, invariants.invariant, invariants.lemma

    def __init__(self, replicas, without=None):
        self.name = f"rejoin, {replicas} replicas"
        self.state = State(replicas, without)

    # The model treats all replicas alike. So replica 0 acts, and a goal is proved for it and for one other.

    def action_value(self, parameter):
        return 0 if parameter == "r" else super().action_value(parameter)

    def goal_values(self, parameter):
        return [0, 1] if parameter == "r" else super().goal_values(parameter)

    def instances(self, s, subject, fact):
        candidacies, changes = _terms(s, subject.__name__ if subject else None)
        if fact in self.assumptions:
            changes = changes + [change - 1 for change in changes]
        values = {
            "r": s.replicas, "a": candidacies, "b": candidacies, "j": changes, "k": changes,
            "t": [t, s.candidate_term[a], s.candidate_term[c]], "i": [i, Int("step.index")],
        }
        return itertools.product(*[values[name] for name in parameters(fact)])

    def induction_hypothesis(self, s, lemma):
        if lemma is not invariants.contender_holds_earlier_changes:
            return []
        parent = s.parent[b]
        smaller = And(0 <= s.candidate_term[parent], s.candidate_term[parent] < s.candidate_term[b])
        return [Implies(smaller, lemma(s, parent, s.inherited_changes[b] + 1))]


def _terms(s, subject):
    """Returns the candidacies and the changes of members that the proof of an action or a lemma speaks of."""
    successor = s.successor[s.candidate_term[a]]
    match subject:
        case None:
            return [], [0]
        case "contender_holds_earlier_changes":
            missing = s.inherited_changes[b] + 1
            return [b, s.parent[b], s.committer[missing]], [k, missing, s.election_config[b]]
        case "majority_answers_only_the_current_leader":
            config = s.election_config[successor]
            return [a, successor, s.committer[config]], [config, s.config[a]]
        case "intact_majority_defeats_older_candidacies":
            config = s.election_config[b]
            return [a, b, s.parent[b], s.committer[config]], [config, s.config[a]]
        case "leader_completeness":
            config = s.election_config[b]
            return [a, b, s.committer[config]], [config, s.config[a], s.commit_config[a]]
        case "campaign":
            config = Int("step.config")
            changes = [j, k, config, s.election_config[a], s.config[a]]
            return [a, b, s.now, Int("step.parent"), s.committer[config]], changes
        case "restart" | "lose_disk" | "write_tombstone":
            return [a, b, s.successor[t]], [k]
        case "win_warm" | "win_cold":
            config, missing = s.election_config[c], s.inherited_changes[c] + 1
            candidacies = [a, b, c, s.parent[c], s.committer[config], s.committer[missing], s.successor[t], successor]
            return candidacies, [k, config, missing, s.election_config[a], s.election_config[b]]
        case "commit":
            return [a, b, c, s.committer[s.config[c] + 1]], [j, k, s.config[c], s.config[c] + 1, s.election_config[a], s.config[a]]
    return [a, b, c, s.grant[0]], [k, s.config[c], s.config[c] + 1, s.election_config[a]]
