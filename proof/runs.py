"""Plays runs that are written out step by step, from the initial state.

They show that the proofs say something. A counterexample is a run that breaks a promise once one rule
is left out, and that the full rules stop. A tour is a run of the full rules that takes every action.
"""

import functools

import z3

import checker


class Run:
    """A run of a model. Calling an action by its name takes that step."""

    def __init__(self, model):
        self.model, self.s = model, model.state.initial()
        self.steps = []  # the name of each, and its guard

    def __getattr__(self, name):
        return functools.partial(self._take, {action.__name__: action for action in self.model.actions}[name])

    def _take(self, action, *arguments):
        self.s = self.s.after(action, *arguments)
        self.steps.append((action.__name__, z3.simplify(z3.And(self.s.guards))))

    def first_refused_step(self):
        """Returns a description of the first step that the rules do not allow, or None."""
        for number, (name, guard) in enumerate(self.steps, 1):
            if checker.decide(z3.Not(guard)) != z3.unsat:
                return f"step {number}, {name}"
        return None


class Examples:
    """The runs of one model. Each is a function that is given the name of the rule to leave out."""

    def __init__(self, name):
        self.name, self.obligations = name, []

    def counterexample(self, without):
        """Declares a function that returns its run and the promise, at its end, that the run breaks."""

        def declare(play):
            check = functools.partial(_check_counterexample, play, without)
            self.obligations.append(checker.Obligation(f"{self.name}: fails without the rule '{without}'", check))

        return declare

    def tour(self, play):
        """Declares a function that returns its run."""
        self.obligations.append(checker.Obligation(f"{self.name}: every action can happen", functools.partial(_check_tour, play)))


def _check_counterexample(play, without):
    run, promise = play(without)
    if run.first_refused_step():
        return f"the weakened model refuses {run.first_refused_step()}"
    if checker.decide(z3.Not(promise)) != z3.sat:
        return "the run does not break the promise"
    weakened = run.model
    run, promise = play(None)
    if not run.first_refused_step() and checker.decide(z3.Not(promise)) != z3.unsat:
        return "the run breaks the promise under the full rules too"
    return checker.check_weakened(weakened)


def _check_tour(play):
    run = play(None)
    if run.first_refused_step():
        return f"the model refuses {run.first_refused_step()}"
    missed = {action.__name__ for action in run.model.actions} - {name for name, _ in run.steps}
    return f"the run never takes {', '.join(sorted(missed))}" if missed else None
