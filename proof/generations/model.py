"""Tells the checker which instances of the invariants each proof needs."""

import itertools
from collections.abc import Iterable
from typing import Any

from z3 import Int

import checker
from generations import actions, invariants
from generations.state import State
from logic import parameters


class Generations(checker.Model):
    name, actions, invariants = "generations", actions.action, invariants.invariant

    def __init__(self, without: str | None = None) -> None:
        self.state = State(without)

    def instances(self, s: Any, subject: Any, fact: Any) -> Iterable[tuple[Any, ...]]:
        node = Int("step.n")
        generations = [Int("g"), Int("step.g"), Int("step.r"), s.known[node]]
        values = {"n": [Int("n"), node], "g": generations, "r": [Int("r"), Int("step.r")]}
        return itertools.product(*[values[name] for name in parameters(fact)])
