"""The steps of a node. Each names the Go code that it models. s.has_rule marks a rule that examples.py takes out."""

from typing import Any

from z3 import And, Not, Or

from logic import Registry, choose
from sync_mark.state import NONE

action = Registry()


@action
def start(s: Any) -> None:
    """recovery.openMark, Mark.Resume and Mark.Begin."""
    s.require(Not(s.running))
    same_chain = And(s.mark_chain != NONE, s.chain == s.mark_chain if s.has_rule("the folder names the chain") else True)
    fits = And(same_chain, Or(s.end == s.mark_end, s.end == s.mark_end + 1))
    s.is_lost = Or(s.is_lost, s.chain != s.chains, s.end < s.spoken)
    if s.has_rule("a mark that does not fit is emptied"):
        s.has_proof = And(s.has_proof, fits)
    s.chains = choose(fits, s.chains, s.chains + 1)
    s.mark_chain = s.chain = s.chains
    s.mark_end = s.spoken = s.end
    s.running = True


@action
def sync(s: Any) -> None:
    """writer.flush."""
    s.require(s.running, s.end == s.mark_end)
    s.end = s.end + 1


@action
def advance_mark(s: Any) -> None:
    """Mark.Synced."""
    s.require(s.running)
    s.mark_end = s.end


@action
def speak(s: Any) -> None:
    """Log.advance, after which votes and acknowledgements leave."""
    s.require(s.running)
    if s.has_rule("the mark advances first"):
        s.require(s.mark_end == s.end)
    s.spoken = s.end


@action
def become_trusted(s: Any) -> None:
    """Replica.trust. The rejoin model shows that this makes up for a lost disk."""
    s.require(s.running)
    s.trusted, s.is_lost = True, False


@action
def renew_proof(s: Any) -> None:
    """Self.RenewProof."""
    s.require(s.running, s.trusted if s.has_rule("only a trusted replica gets a proof") else True)
    s.has_proof = True


@action
def crash(s: Any) -> None:
    s.running = s.trusted = False


@action
def reboot(s: Any) -> None:
    """Also a mark that is removed, or cannot be written."""
    crash(s)
    s.mark_chain, s.has_proof = NONE, False


@action
def put_in_place(s: Any, chain: Any, end: Any) -> None:
    """Any folder: a copy from any time, another node's, or an empty one."""
    s.require(Not(s.running))
    s.chain, s.end = chain, end
