"""What the spool_ scripts share."""
import contextlib, socket, subprocess, tempfile


@contextlib.contextmanager
def disk(size):
    with tempfile.TemporaryDirectory() as root:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", root], check=True)
        try:
            yield root
        finally:
            subprocess.run(["umount", "-l", root])


def reader(port, request):
    """A socket with a small buffer, which has sent a request."""
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    s.connect(("127.0.0.1", port))
    s.sendall(request)
    return s
