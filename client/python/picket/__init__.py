"""Picket's transactions and transfers, applied at most once through any failover."""

from .errors import (
    Denied, Held, IDErased, IDExpired, IDReused, InDoubt, Invalid, NoSpace, NotFound, Pending, PicketError, Refused, Unavailable,
)
from .store import Store
from .words import Step, Word, new_id

__all__ = [
    "Denied", "Held", "IDErased", "IDExpired", "IDReused", "InDoubt", "Invalid", "NoSpace", "NotFound", "Pending",
    "PicketError", "Refused", "Step", "Store", "Unavailable", "Word", "new_id",
]
