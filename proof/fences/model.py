"""Tells the checker which instances of the invariants each proof needs."""

import itertools
from collections.abc import Iterable
from typing import Any

from z3 import Int, IntVal

import checker
from logic import parameters
from fences import actions, invariants
from fences.state import PEERS, State


class Fences(checker.Model):
    name, actions, invariants = "fences", actions.action, invariants.invariant

    def __init__(self, without: str | None = None) -> None:
        self.state = State(without)

    def instances(self, s: Any, subject: Any, fact: Any) -> Iterable[tuple[Any, ...]]:
        values = {"p": [Int("p"), Int("step.p"), *map(IntVal, PEERS)], "c": [Int("c"), s.chain]}
        return itertools.product(*[values[name] for name in parameters(fact)])
