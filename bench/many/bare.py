"""What a machine can do with no Picket: the figures from which the limits are counted."""
import concurrent.futures
import contextlib
import mmap
import os
import random
import socket
import threading
import time
from pathlib import Path

MIB = 1 << 20
PAGE = 4096
ECHO, SINK = b"e", b"s"  # a connection's first byte says what it wants


def serve(host: str, port: int) -> None:
    """Answers other machines' echoes and swallows their streams, in the background."""
    listener = socket.create_server((host, port))

    def answer(conn: socket.socket) -> None:
        with conn, contextlib.suppress(OSError):
            conn.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            echo = conn.recv(1) == ECHO
            buffer = bytearray(PAGE if echo else MIB)
            while size := conn.recv_into(buffer):
                if echo:
                    conn.sendall(buffer[:size])

    def accept() -> None:
        while True:
            threading.Thread(target=answer, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def dial(host: str, port: int, purpose: bytes) -> socket.socket:
    conn = socket.create_connection((host, port), timeout=20)
    conn.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    conn.sendall(purpose)
    return conn


def stream_rate(host: str, port: int, seconds: float) -> float:
    """Returns the bytes a second that one connection delivers to host, or 0 if it breaks."""
    block, sent, began = os.urandom(MIB), 0, time.monotonic()
    try:
        with dial(host, port, SINK) as conn:
            while time.monotonic() < began + seconds:
                conn.sendall(block)
                sent += len(block)
            conn.shutdown(socket.SHUT_WR)
            conn.recv(1)  # the other side closes once it has read everything
    except OSError:
        return 0
    return sent / (time.monotonic() - began)


def write_rate(file: Path, seconds: float, most: int) -> float:
    """Returns the bytes a second that can be appended to a new file, with a sync after each 4 MiB."""
    block, written, began = os.urandom(4 * MIB), 0, time.monotonic()
    with open(file, "wb", buffering=0) as out:
        while time.monotonic() < began + seconds and written < most:
            written += out.write(block)
            os.fdatasync(out.fileno())
    return written / (time.monotonic() - began)


def read_rate(file: Path, seconds: float, readers: int) -> float:
    """Returns how many pieces of a save's size can be read from file in a second, at random and past the page cache."""
    piece = 3 * PAGE
    pieces, began = file.stat().st_size // piece, time.monotonic()
    descriptor = os.open(file, os.O_RDONLY | os.O_DIRECT)

    def read(_: int) -> int:
        aligned, count = mmap.mmap(-1, piece), 0
        while time.monotonic() < began + seconds:
            os.preadv(descriptor, [aligned], random.randrange(pieces) * piece)
            count += 1
        return count

    with concurrent.futures.ThreadPoolExecutor(readers) as pool:
        count = sum(pool.map(read, range(readers)))
    os.close(descriptor)
    return count / (time.monotonic() - began)
