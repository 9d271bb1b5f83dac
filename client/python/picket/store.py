"""The calls, and their one loop of retries."""

import itertools
import random
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from .errors import Failure, InDoubt, Invalid, NotFound, Pending, Unavailable
from .nodes import Nodes
from .words import Step, Word, encode, encode_name, encode_steps

_UNDER_WAY = "INDOUBT the transfer is under way"
_FIRST_WAIT = 2.0
_READS = frozenset(
    b"GET MGET STRLEN GETRANGE EXISTS TYPE TTL PTTL EXPIRETIME PEXPIRETIME HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSCAN "
    b"HTTL HPTTL SISMEMBER SMISMEMBER SMEMBERS SCARD SSCAN ZSCORE ZMSCORE ZCARD ZRANK ZREVRANK ZCOUNT ZRANGE ZREVRANGE "
    b"ZRANGEBYSCORE ZREVRANGEBYSCORE ZSCAN XRANGE XREVRANGE XLEN".split())


class Store:
    """A handle on one cluster, which threads may share. It connects at its first call.

    Addresses are those of some nodes, as HOST:PORT. Each call retries until it has a final answer, or for about
    `patience` seconds. The options are those of redis.Redis, such as username, password, ssl and decode_responses.
    """

    def __init__(self, addresses: str | Sequence[str], *, patience: float = 30, **options: Any) -> None:
        if not isinstance(patience, (int, float)) or not patience > 0:
            raise Invalid(f"patience must be a number of seconds above 0, not {patience!r}")
        self._patience = patience
        self._nodes = Nodes(addresses, options)

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> "Store":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def txn(self, tag: str | bytes, request_id: str | bytes, steps: Iterable[Step]) -> list[Any]:
        """Applies the steps together, unless the tag has used the ID, and returns the replies of the ID's first use."""
        name = encode_name(tag, request_id)
        return self._call(name[0], [b"TXN", *name, *encode_steps(steps)], writes=True)

    def transfer(self, home: str | bytes, request_id: str | bytes, steps: Iterable[Step]) -> None:
        """Applies the steps once, across hash tags, and returns when all sides have their goods."""
        name = encode_name(home, request_id)
        self._call(name[0], [b"TRANSFER", *name, *encode_steps(steps)], writes=True)

    def outcome(self, tag: str | bytes, request_id: str | bytes) -> list[Any]:
        """Returns or raises what a repeat would, and changes nothing. A transfer that is done has no replies.

        It raises Pending while a transfer is under way, and NotFound if the tag has not used the ID.
        """
        name = encode_name(tag, request_id)
        reply = self._call(name[0], [b"OUTCOME", *name])
        if reply is None:
            raise NotFound(f"{tag!r} has not used {request_id!r}")
        if reply in (b"PENDING", "PENDING"):
            raise Pending(f"{request_id!r} is under way")
        return reply if isinstance(reply, list) else []

    def read(self, command: str, key: str | bytes, *args: Word) -> Any:
        """Returns the raw reply of a read on keys, such as read("HGET", key, field)."""
        words = [encode(word, f"word {i} of the read") for i, word in enumerate((command, key, *args))]
        if words[0].upper() not in _READS:
            raise Invalid(f"{command} is not known to be safe to repeat, so make it a step of a txn")
        return self._call(words[1], words)

    def scan(self, pattern: str | bytes = "*") -> Iterator[Any]:
        """Yields each key that matches. One that exists throughout comes exactly once."""
        options, cursor = [b"MATCH", encode(pattern, "the pattern"), b"COUNT", b"1000"], 0
        while True:
            following, keys = self._call(b"", [b"PICKET", b"SCAN", b"%d" % cursor, *options])
            yield from keys
            cursor = int(following)
            if cursor == 0:
                return

    def _call(self, key: bytes, words: list[bytes], writes: bool = False) -> Any:
        """Sends the words until it gets a final answer. That is safe only because they are a read, or have a request ID."""
        deadline = time.monotonic() + self._patience
        wait, pause, in_doubt, polling = _FIRST_WAIT, 0.004, False, False
        for earlier in itertools.count():
            began = time.monotonic()
            reply = self._nodes.attempt(key, words, max(min(wait, deadline - began), 0.1), earlier)
            if polling and reply in (b"PENDING", "PENDING"):
                reply = Failure(InDoubt(_UNDER_WAY))
            if not isinstance(reply, Failure):
                return reply
            error = reply.error
            if not isinstance(error, (InDoubt, Unavailable)):
                if in_doubt and not reply.settles:  # That error would say that this call applied nothing.
                    raise InDoubt(str(error)) from error
                raise error
            in_doubt = in_doubt or writes and isinstance(error, InDoubt)
            if words[0] == b"TRANSFER" and not polling and str(error).startswith(_UNDER_WAY):
                words, polling = [*words[:3], b"NOWAIT", *words[3:]], True  # From now on, only look in on it.
            if time.monotonic() - began >= wait:
                wait *= 2  # It may simply take that long, and must not be cut off each time.
            if time.monotonic() + pause >= deadline:
                raise (InDoubt if in_doubt else Unavailable)(str(error))
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 0.2)
