"""Turns a caller's values into the words of a request, or says why it cannot."""

import math
import os
import time
import uuid
from collections.abc import Iterable, Sequence

from .errors import Invalid

Word = str | bytes | int | float
Step = Sequence[Word]


def new_id() -> str:
    """Returns a fresh UUIDv7, which the cluster remembers for its request-retention. It keeps any other ID for good."""
    bits = time.time_ns() // 1_000_000 << 80 | int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=bits & ~(0xF << 76 | 0x3 << 62) | 0x7 << 76 | 0x2 << 62))


def encode(word: Word, what: str) -> bytes:
    if isinstance(word, (bytes, bytearray, memoryview)):
        return bytes(word)
    if isinstance(word, str):
        try:
            return word.encode("utf-8", "surrogateescape")
        except UnicodeEncodeError as error:
            raise Invalid(f"{what} is not valid text: {error.reason}") from None
    if isinstance(word, int) and not isinstance(word, bool):
        return b"%d" % word
    if isinstance(word, float) and not math.isnan(word):
        return float.__repr__(word).encode()
    raise Invalid(f"{what} must be text, bytes or a number, not {word!r:.60}")


def encode_name(tag: str | bytes, request_id: str | bytes) -> list[bytes]:
    """Returns the two words that name a request."""
    name = [encode(tag, "the tag"), encode(request_id, "the request ID")]
    if not 1 <= len(name[1]) <= 128:
        raise Invalid(f"the request ID must have 1 to 128 bytes, not {len(name[1])}")
    return name


def encode_steps(steps: Iterable[Step]) -> list[bytes]:
    if not isinstance(steps, Iterable):
        raise Invalid(f"the steps must be a list, not {steps!r:.60}")
    words = []
    for i, step in enumerate(steps):
        if not isinstance(step, (list, tuple)) or not step:
            raise Invalid(f'steps[{i}] must be a list of words, such as ("SPEND", key, 300), not {step!r:.60}')
        words.append(b"%d" % len(step))
        words += (encode(word, f"steps[{i}][{j}]") for j, word in enumerate(step))
    if not words:
        raise Invalid("a request needs at least one step")
    return words
