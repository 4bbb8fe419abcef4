"""Turns a model into obligations, and has z3 decide them.

z3 never sees a quantifier. A goal is stated for unknown constants, and the properties that it may
rest on are instantiated with terms that the model lists. Leaving out an instance can only make a proof
fail. So every obligation is decidable, and either holds or has a counterexample.
"""

import dataclasses
import functools
import itertools
from typing import Callable

import z3

from logic import parameters, term_of

# A query that runs out of time is tried again with another random seed, and longer. That is sound,
# because only "unsat" counts as a proof.
TIMEOUTS_IN_SECONDS = (20, 40, 80, 160)


class Model:
    """The base of what a model tells the checker."""

    name: str
    state: "logic.State"
    actions: list
    invariants: list
    assumptions = ()
    lemmas = ()

    def goal_values(self, parameter):
        """Returns the values for which a goal is proved. They must stand for all others."""
        return [z3.Int(parameter)]

    def action_values(self, parameter):
        """Returns the values with which an action is taken. They must stand for all others."""
        return [z3.Int("step." + parameter)]

    def instances(self, s, subject, fact):
        """Returns the arguments with which fact is assumed, in the proof of an action or a lemma."""
        raise NotImplementedError

    def induction_hypothesis(self, s, lemma):
        """Returns what a lemma's proof may assume of the lemma itself."""
        return []


@dataclasses.dataclass
class Obligation:
    """A named check. Its function returns what is wrong, or None."""

    name: str
    check: Callable


def obligations(model):
    """Returns all that must hold for the model's invariants and lemmas to be true in every run."""
    found = [Obligation(f"{model.name}: initial state", functools.partial(check_initial, model))]
    for lemma in model.lemmas:
        found.append(Obligation(f"{model.name}: lemma {lemma.__name__}", functools.partial(check_lemma, model, lemma)))
    for action, arguments in _steps(model):
        name = " ".join([action.__name__, *(str(x) for x in arguments if isinstance(x, int))])
        found.append(Obligation(f"{model.name}: action {name}", functools.partial(check_action, model, action, arguments)))
    return found


def check_initial(model):
    s = model.state.initial()
    return _prove(_assume(model, s, None, model.assumptions), _goals(model, s, model.invariants))


def check_lemma(model, lemma):
    s = model.state.arbitrary()
    earlier = model.lemmas[:model.lemmas.index(lemma)]
    given = _assume(model, s, lemma, [*model.assumptions, *model.invariants, *earlier])
    return _prove(given + model.induction_hypothesis(s, lemma), _goals(model, s, [lemma]))


def check_action(model, action, arguments):
    return _prove(*_induction_step(model, action, arguments))


def check_weakened(model):
    """Tests the checker: a model that lacks a rule must fail where it lacks it, with a counterexample."""
    for action, arguments in _steps(model):
        if model.state.arbitrary().after(action, *arguments).is_weakened:
            given, goals = _induction_step(model, action, arguments)
            if decide(z3.And(*given, z3.Or([z3.Not(goal) for _, goal in goals]))) == z3.sat:
                return None
    return "no action of the weakened model was found to break an invariant"


def _steps(model):
    for action in model.actions:
        for arguments in itertools.product(*map(model.action_values, parameters(action))):
            yield action, arguments


def _induction_step(model, action, arguments):
    """Returns what is given before the action, and the invariants that it may have changed."""
    s = model.state.arbitrary()
    following = s.after(action, *arguments)
    given = _assume(model, s, action, [*model.assumptions, *model.invariants, *model.lemmas])
    before, after = _goals(model, s, model.invariants), _goals(model, following, model.invariants)
    changed = [new for old, new in zip(before, after) if not old[1].eq(new[1])]
    return given + [goal for _, goal in before] + following.guards, changed


def _goals(model, s, facts):
    return [
        (fact.__name__, fact(s, *arguments))
        for fact in facts
        for arguments in itertools.product(*map(model.goal_values, parameters(fact)))
    ]


def _assume(model, s, subject, facts):
    given = []
    for fact in facts:
        placeholders = [z3.Int("any." + name) for name in parameters(fact)]
        formula = fact(s, *placeholders)
        for arguments in model.instances(s, subject, fact):
            given.append(z3.substitute(formula, *zip(placeholders, map(term_of, arguments))))
    return given


def _prove(given, goals):
    hypothesis = z3.And(given)
    if decide(hypothesis) != z3.sat:
        return "vacuous: no state was found that meets its hypotheses"
    problems = []
    for name, goal in goals:
        answer = decide(z3.And(hypothesis, z3.Not(goal)))
        if answer != z3.unsat:
            problems.append(f"{name} {'has a counterexample' if answer == z3.sat else 'was not decided in time'}")
    return "; ".join(dict.fromkeys(problems)) or None


def decide(formula):
    """Returns sat or unsat, or unknown if every attempt runs out of time."""
    for seed, seconds in enumerate(TIMEOUTS_IN_SECONDS):
        solver = z3.SimpleSolver()
        solver.set(timeout=seconds * 1000, random_seed=seed, relevancy=0)
        solver.add(formula)
        answer = solver.check()
        if answer != z3.unknown:
            break
    return answer
