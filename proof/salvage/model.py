"""Tells the checker which instances of the invariants each proof needs."""

import itertools
from collections.abc import Iterable
from typing import Any

from z3 import Int, IntVal

import checker
from logic import parameters
from salvage import actions, invariants
from salvage.state import VOTERS, State


class Salvage(checker.Model):
    name, actions, invariants = "salvage", actions.action, invariants.invariant

    def __init__(self, without: str | None = None) -> None:
        self.state = State(without)

    def instances(self, s: Any, subject: Any, fact: Any) -> Iterable[tuple[Any, ...]]:
        values = {"n": [Int("n"), Int("step.n"), *map(IntVal, VOTERS)], "i": [Int("i"), Int("step.i")]}
        return itertools.product(*[values[name] for name in parameters(fact)])
