"""Gives the checker the model, whose invariants have no parameters."""

from collections.abc import Iterable
from typing import Any

import checker
from sync_mark import actions, invariants
from sync_mark.state import State


class SyncMark(checker.Model):
    name, actions, invariants = "sync_mark", actions.action, invariants.invariant

    def __init__(self, without: str | None = None) -> None:
        self.state = State(without)

    def instances(self, s: Any, subject: Any, fact: Any) -> Iterable[tuple[Any, ...]]:
        return [()]
