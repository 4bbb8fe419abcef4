"""The language in which the models are written: states, tables and counting, on top of z3."""

import copy
import functools
import inspect

import z3
from z3 import And, If, Not, Or


class Entry:
    """The name of a log entry. Entries compare as Raft compares logs: by term, then by index."""

    def __init__(self, term, index):
        self.term, self.index = term, index

    def __ge__(self, other):
        return Or(self.term > other.term, And(self.term == other.term, self.index >= other.index))

    def __gt__(self, other):
        return Not(other >= self)

    def __eq__(self, other):
        return And(self.term == other.term, self.index == other.index)


def term_of(value):
    """Returns a Python value as a z3 term."""
    if isinstance(value, Entry):
        return Entry(term_of(value.term), term_of(value.index))
    if isinstance(value, bool):
        return z3.BoolVal(value)
    return z3.IntVal(value) if isinstance(value, int) else value


def choose(condition, then, otherwise):
    """Is z3's If, for entries too. It leaves out a branch that cannot be taken."""
    condition = term_of(condition)
    known = z3.simplify(condition)
    if z3.is_true(known) or z3.is_false(known):
        return term_of(then if z3.is_true(known) else otherwise)
    if isinstance(then, Entry):
        return Entry(If(condition, then.term, otherwise.term), If(condition, then.index, otherwise.index))
    return If(condition, then, otherwise)


def larger(x, y):
    return choose(x >= y, x, y)


def at_least(count, conditions):
    """Says that at least count of conditions hold. It uses no arithmetic, which z3 finds harder."""
    inputs, circuit = _counter(count, len(conditions))
    return z3.substitute(circuit, *zip(inputs, map(term_of, conditions)))


@functools.cache
def _counter(count, width):
    inputs = [z3.Bool(f"input{n}") for n in range(width)]
    reached = [z3.BoolVal(n == 0) for n in range(count + 1)]
    for bit in inputs:
        reached = reached[:1] + [Or(reached[n], And(reached[n - 1], bit)) for n in range(1, count + 1)]
    return inputs, z3.simplify(reached[count])


class Table:
    """A variable that has a value for each of infinitely many keys."""

    def __init__(self, read):
        self._read = functools.cache(lambda *key: term_of(read(*(k.term for k in key))))

    def __getitem__(self, key):
        return self._read(*map(_Key, _as_tuple(key)))

    def __setitem__(self, key, value):
        self.assign_where(lambda *other: And([k == o for k, o in zip(_as_tuple(key), other)]), value)

    def assign_where(self, condition, value):
        """Assigns value to every key that meets condition."""
        old = copy.copy(self)
        self.__init__(lambda *key: choose(condition(*key), value, old[key]))


class _Key:
    """Lets a z3 term be a dictionary's key."""

    def __init__(self, term):
        self.term = term_of(term)

    def __hash__(self):
        return self.term.get_id()

    def __eq__(self, other):
        return self.term.eq(other.term)


def _as_tuple(key):
    return key if isinstance(key, tuple) else (key,)


class Variable:
    """Declares a variable of a state by its initial value, and the number of its keys if it is a table."""

    def __init__(self, initial, keys=0):
        self.initial, self.keys = initial, keys

    def first_value(self):
        return Table(lambda *key: self.initial) if self.keys else term_of(self.initial)

    def copy_of(self, value):
        return copy.copy(value) if self.keys else value

    def any_value(self, name):
        if isinstance(self.initial, Entry):
            term, index = (self._unknown(f"{name}.{part}", z3.IntSort()) for part in ("term", "index"))
            read = lambda *key: Entry(term(*key), index(*key))
        else:
            read = self._unknown(name, term_of(self.initial).sort())
        return Table(read) if self.keys else read()

    def _unknown(self, name, sort):
        return z3.Function(name, *[z3.IntSort()] * self.keys, sort)


class State:
    """The base of a model's state. A subclass declares its variables as class attributes.

    An action is a function that calls require for its guards and assigns to the state.
    """

    def __init__(self, without=None):
        self.without = without  # the name of the one rule that is left out, if any
        self.guards = []
        self.is_weakened = False  # the last step went without that rule

    def initial(self):
        """Returns the state in which every run begins."""
        return self._with(lambda name, variable: variable.first_value())

    def arbitrary(self):
        """Returns a state of which nothing is known."""
        return self._with(lambda name, variable: variable.any_value(name))

    def clone(self):
        return self._with(lambda name, variable: variable.copy_of(getattr(self, name)))

    def after(self, action, *arguments):
        """Returns the next state. Its guards say when the step may be taken."""
        state = self.clone()
        action(state, *arguments)
        state.end_step()
        return state

    def end_step(self):
        """Does what every step does."""

    def require(self, *conditions):
        self.guards += map(term_of, conditions)

    def require_for_all(self, condition):
        """Requires condition for all values of its parameters. A proof uses it for the goal's own."""
        self.require(condition(*map(z3.Int, inspect.signature(condition).parameters)))

    def has_rule(self, name):
        self.is_weakened = self.is_weakened or name == self.without
        return name != self.without

    def _with(self, value_of):
        state = copy.copy(self)
        state.guards, state.is_weakened = [], False
        for name, variable in inspect.getmembers(type(self), lambda member: isinstance(member, Variable)):
            setattr(state, name, value_of(name, variable))
        return state


class Registry(list):
    """A list of functions that is also the decorator which adds to it."""

    def __call__(self, function):
        self.append(function)
        return function


def parameters(function):
    """Returns the names of the parameters of an action or a property, after the state."""
    return list(inspect.signature(function).parameters)[1:]
