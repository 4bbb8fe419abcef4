"""Seats, pools, carts and the feed of a Verdict cluster, through `verdict proxy`. See docs/gateways.md."""

from .adapter import once
from .async_client import AsyncBatch, AsyncVerdict
from .client import Batch, Verdict
from .model import (
    CartState, Change, Committed, NotApplied, Outcome, Page, Pool, Position,
    Refused, Trimmed, Unavailable, Unknown, new_id,
)

__all__ = [
    "AsyncBatch", "AsyncVerdict", "Batch", "CartState", "Change", "Committed", "NotApplied", "Outcome", "Page", "Pool", "Position",
    "Refused", "Trimmed", "Unavailable", "Unknown", "Verdict", "new_id", "once",
]
