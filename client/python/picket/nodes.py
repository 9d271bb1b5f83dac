"""Sends one attempt to one node.

RedisCluster is not used, since it repeats requests unseen, which hides whether one may have been applied.
"""

import bisect
import functools
import math
import random
import time
from collections.abc import Sequence
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.crc import key_slot
from redis.retry import Retry

from .errors import FULL, Denied, Failure, InDoubt, Invalid, Unavailable, judge

Address = tuple[str, int]

_REFRESH_EVERY = 10.0
_REFRESH_IN_TROUBLE = 0.25
_SHUN_FOR = 5.0
_VERSION = tuple(int(part) for part in redis.__version__.split(".")[:2])


def _parse(address: str) -> Address:
    host, _, port = str(address).rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise Invalid(f"a node's address must be HOST:PORT, not {address!r}")
    return host.strip("[]"), int(port)


@functools.cache
def _with_plain_errors(connection_class: type) -> type:
    """Returns a subclass whose parser, whichever redis-py picks, makes each error a ResponseError with its whole text.

    The stock parsers cut prefixes off, and raise some errors even from inside the reply of an applied request.
    """
    def set_parser(self: Any, parser_class: type) -> None:
        super(plain, self).set_parser(_without_error_classes(parser_class))

    plain: Any = type(connection_class.__name__, (connection_class,), {"set_parser": set_parser})
    return plain


@functools.cache
def _without_error_classes(parser_class: type) -> type:
    return type(parser_class.__name__, (parser_class,), {"EXCEPTION_CLASSES": {}})


class Nodes:
    """The cluster's map, and a pool of connections to each node. Any node forwards, so an old map costs only time."""

    def __init__(self, addresses: str | Sequence[str], options: dict[str, Any]) -> None:
        self._seeds = [_parse(address) for address in (addresses.split(",") if isinstance(addresses, str) else addresses)]
        if not self._seeds:
            raise Invalid("a Store needs the address of at least one node")
        self._options = {"socket_timeout": 2, "socket_connect_timeout": 2, "encoding_errors": "surrogateescape", **options}
        self._options["retry"] = Retry(NoBackoff(), 0)
        if _VERSION >= (5, 0):
            self._options.setdefault("protocol", 2)
        self._clients: dict[Address, Any] = {}
        self._shunned_until: dict[Address, float] = {}
        self._chains: list[tuple[int, list[Address]]] = []  # each range's last slot and its members, head first
        self._refreshed = -math.inf
        self._client(self._seeds[0])  # An unknown option fails here.

    def close(self) -> None:
        for client in list(self._clients.values()):
            client.connection_pool.disconnect()

    def attempt(self, key: bytes, words: list[bytes], wait: float, earlier: int) -> Any:
        """Returns the reply, or a Failure. It sends the words at most once: to the head, or after earlier attempts to the next member."""
        if time.monotonic() - self._refreshed >= (_REFRESH_IN_TROUBLE if earlier else _REFRESH_EVERY):
            self._refresh(wait)
        chains = self._chains
        at = bisect.bisect_left(chains, key_slot(key), key=lambda chain: chain[0])
        members = [member for member in chains[at][1] if not self._shunned(member)] if at < len(chains) else []
        return self._send(members[earlier % len(members)] if members else self._any(), words, wait)

    def _shunned(self, address: Address) -> bool:
        return self._shunned_until.get(address, 0.0) > time.monotonic()

    def _any(self) -> Address:
        known = list({*self._seeds, *(member for _, members in self._chains for member in members)})
        return random.choice([address for address in known if not self._shunned(address)] or known)

    def _refresh(self, wait: float) -> None:
        self._refreshed = time.monotonic()
        rows = self._send(self._any(), [b"CLUSTER", b"SLOTS"], min(wait, 1.0))
        if rows and not isinstance(rows, Failure):
            self._chains = sorted(
                (last, [(host if isinstance(host, str) else host.decode(), port) for host, port, *_ in members])
                for _, last, *members in rows)

    def _client(self, address: Address) -> Any:
        if address not in self._clients:
            client: Any = redis.Redis(*address, **self._options)
            client.connection_pool.connection_class = _with_plain_errors(client.connection_pool.connection_class)
            self._clients.setdefault(address, client)
        return self._clients[address]

    def _send(self, address: Address, words: list[bytes], wait: float) -> Any:
        pool, connection = self._client(address).connection_pool, None
        try:
            connection = pool.get_connection() if _VERSION >= (5, 3) else pool.get_connection("TXN")
            return self._exchange(connection, words, wait)
        except redis.ResponseError as error:
            failure = judge(str(error))
            if str(error) == FULL:
                self._shunned_until[address] = time.monotonic() + _SHUN_FOR
            if connection and (str(error) == FULL or isinstance(failure.error, Denied)):
                connection.disconnect()  # The node has closed it, or it needs a new login.
            return failure if connection else Failure(failure.error)
        except (redis.RedisError, OSError) as error:
            self._shunned_until[address] = time.monotonic() + _SHUN_FOR
            return Failure((InDoubt if connection else Unavailable)(f"{address[0]}:{address[1]}: {error}"))
        finally:
            if connection:
                pool.release(connection)

    @staticmethod
    def _exchange(connection: Any, words: list[bytes], wait: float) -> Any:
        try:
            connection.send_command(*words)
            if not connection.can_read(timeout=wait):
                raise redis.TimeoutError(f"no reply in {wait:.1f} s")
            return connection.read_response()
        except redis.ResponseError:
            raise
        except BaseException:
            connection.disconnect()  # Or its next user would get this reply.
            raise
