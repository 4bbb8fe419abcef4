"""Tells the checker which instances of the invariants each proof needs."""

import itertools

from z3 import Int

import checker
from fate import actions, invariants
from fate.state import HEAD, State
from logic import parameters


class Fate(checker.Model):
    name, actions, invariants = "fate", actions.action, invariants.invariant

    def __init__(self, without=None):
        self.state = State(without)

    def instances(self, s, subject, fact):
        requests = [Int("q"), Int("step.q"), s.executed_request]
        terms = [Int("t"), Int("step.t"), s.applied_term[HEAD], s.executed_term] + [s.attempt_term[q] for q in requests]
        values = {"q": requests, "t": terms, "r": [Int("r"), Int("step.r"), HEAD], "p": [Int("p")]}
        return itertools.product(*[values[name] for name in parameters(fact)])
