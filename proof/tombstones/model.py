"""Tells the checker which instances of the invariants each proof needs."""

import itertools

from z3 import Int

import checker
from logic import parameters
from tombstones import actions, invariants
from tombstones.state import State


class Tombstones(checker.Model):
    name, actions, invariants = "tombstones", actions.action, invariants.invariant

    def __init__(self, without=None):
        self.state = State(without)

    def instances(self, s, subject, fact):
        values = {"r": [Int("r"), Int("step.r"), s.replica, s.epoch + 1], "e": [Int("e"), Int("step.e"), s.epoch]}
        return itertools.product(*[values[name] for name in parameters(fact)])
