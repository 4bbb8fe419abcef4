"""Tells the checker which instances of the invariants each proof needs."""

from rejoin.model import Rejoin, Terms, a, b, if_parent_is_earlier
from replacement import actions, invariants
from replacement.state import NEW, OLD, State


class Replacement(Rejoin):
    actions = actions.action
    assumptions, invariants, lemmas = invariants.assumption, invariants.invariant, invariants.lemma

    # The model treats the other voters alike.
    actors, observed = [OLD, NEW, 2], [OLD, NEW, 2, 3]

    def __init__(self, voters, without=None):
        self.name = f"replacement, {voters} voters"
        self.state = State(voters, without)

    def induction_hypothesis(self, s, lemma):
        if lemma is invariants.log_past_replacement_is_informed:
            return [if_parent_is_earlier(s, lemma(s, s.parent[b]))]
        return super().induction_hypothesis(s, lemma)

    def terms(self, s, subject):
        terms = super().terms(s, subject)
        if subject in ("log_past_replacement_is_informed", "later_contender_is_informed"):
            terms = Terms([b, s.parent[b]], [], [])
        if subject == "old_process_counts_only_before_replacement":
            terms = Terms([a], [], [])
        if subject == "majority_answers_only_the_current_leader":
            terms.candidacies.append(s.parent[s.successor[s.candidate_term[a]]])
        if subject == "learn":
            terms.candidacies.append(s.parent[a])
        replacement = (s.replacer, s.informed_at[s.replacer])
        return Terms(terms.candidacies + [s.replacer], terms.changes, terms.entries + [replacement])
