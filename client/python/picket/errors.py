"""What became of a call. After any error but InDoubt, that call has applied nothing."""

import re
from typing import NamedTuple


class PicketError(Exception):
    """The base of all errors here."""


class Refused(PicketError):
    """A condition did not hold, so nothing was applied. That is final: the same ID gets the same answer."""

    @property
    def step(self) -> int | None:
        """The index of the step, counting from 0 like the replies. It is None if a restore has lost it."""
        found = _LAST_STEP.search(str(self)) or re.match(r"\w+ step (\d+)", str(self))
        return int(found[1]) - 1 if found else None


class Held(Refused):
    """A transfer lacked only goods that other transfers hold, and may yet give back. One with a new ID may get them."""


class InDoubt(PicketError):
    """The request may or may not have been applied. Send it again, with the same ID, to find out."""


class Unavailable(PicketError):
    """This call certainly applied nothing. That says nothing of an earlier call with the same ID."""


class _UsedID(PicketError):
    @property
    def first_applied(self) -> bool | None:
        """Whether the ID's first use was applied, so that a new ID would charge again. None if it may be another tag's."""
        if "another hash tag" in str(self):
            return None
        return {"applied": True, "refused": False}.get(str(self).partition(" ")[2][:7])


class IDReused(_UsedID):
    """The hash tag has used the ID before, with other steps. Store.outcome gives the replies of that use."""


class IDErased(_UsedID):
    """The ID was used before, and its reply has been erased with its keys."""


class IDExpired(PicketError):
    """The ID is too old for the cluster to tell whether an earlier call applied it."""


class NoSpace(PicketError):
    """A disk is nearly full. Send the same ID again once there is room."""


class Denied(PicketError):
    """The password is wrong, or the user may not do this."""


class Invalid(PicketError, ValueError):
    """The request cannot run as it is: it is malformed or too large, a key has another type, or a number overflows."""


class Pending(PicketError):
    """From Store.outcome: the transfer is under way, and Picket will finish it."""


class NotFound(PicketError):
    """From Store.outcome: the ID is unused so far. An attempt may still be on its way, so keep the ID."""


class Failure(NamedTuple):
    """What one failed attempt means. InDoubt and Unavailable are worth another."""

    error: PicketError
    settles: bool = False  # It is the request's own outcome, which ends the doubt of earlier attempts.


FULL = "ERR max number of clients reached"
_LAST_STEP = re.compile(r"\(TXN step (\d+)\)\Z")
_OF_ONE_ATTEMPT: dict[str, type[PicketError]] = {
    "UNAVAILABLE": Unavailable, "CLUSTERDOWN": Unavailable, "CLUSTERDOWN:": Unavailable, "MOVED": Unavailable,
    "INDOUBT": InDoubt, "NOSPACE": NoSpace, "IDEXPIRED": IDExpired, "NOAUTH": Denied, "NOPERM": Denied, "WRONGPASS": Denied,
}


def judge(text: str) -> Failure:
    """Explains an error reply."""
    prefix = text.partition(" ")[0]
    stored = not text.endswith("(this attempt only)")
    if text == FULL:
        return Failure(Unavailable(text))
    if text.startswith("ERR AUTH "):  # A password was given, and the cluster has none.
        return Failure(Denied(text))
    if prefix in _OF_ONE_ATTEMPT:
        return Failure(_OF_ONE_ATTEMPT[prefix](text))
    if prefix in ("REFUSED", "HELD"):
        # Format 8 stored HELD as REFUSED. A script's words prove nothing, nor do the key and value after ": key ".
        held = prefix == "HELD" or not _LAST_STEP.search(text) and "may yet be refunded" in text.partition(": key ")[0]
        return Failure(Held(text) if held else Refused(text), stored)
    if prefix == "IDREUSED":
        return Failure(IDReused(text), stored)
    if prefix == "IDERASED":  # If it was applied, then perhaps by this very call.
        return Failure(IDErased(text), stored and text.startswith("IDERASED refused"))
    return Failure(Invalid(text), stored and (prefix in ("WRONGTYPE", "CROSSSLOT") or "(TXN step " in text))
