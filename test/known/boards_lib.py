"""What the boards_ scripts share: a mock of S3 on loopback, and readers of the feed."""
import contextlib, os, subprocess, time
from lib import ENV, PICKET, Refused
import email.utils, http.server, threading, urllib.parse


class S3:
    """Keeps objects in memory. fault(method, name, query) may return a status, "deny", "drop" (the request is
    lost), "lose" (it is done, and its answer lost), or "cut" (the connection ends halfway through the answer)."""

    def __init__(self, port=22990):
        self.objects, self.times, self.uploads, self.port, self.lock = {}, {}, {}, port, threading.Lock()
        self.fault = lambda method, name, query: None
        ENV.update(AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test",
                   AWS_CONFIG_FILE=os.devnull, AWS_SHARED_CREDENTIALS_FILE=os.devnull, AWS_RESPONSE_CHECKSUM_VALIDATION="when_required")
        s3 = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def do_GET(self):
                url = urllib.parse.urlparse(self.path)
                name = urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/")
                query = {k: v[0] for k, v in urllib.parse.parse_qs(url.query, keep_blank_values=True).items()}
                body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
                fault = s3.fault(self.command, name, query) if len(body) == size else "drop"
                if fault == "deny":
                    code, answer = 403, error("AccessDenied")
                elif isinstance(fault, int):
                    code, answer = fault, error("SlowDown" if fault == 503 else "InternalError")
                elif fault != "drop":
                    with s3.lock:
                        code, answer = s3.answer(self.command, name, query, body, self.headers.get("If-None-Match"))
                self.close_connection = fault in ("drop", "lose", "cut")
                if fault in ("drop", "lose"):
                    return
                self.send_response(code)
                self.send_header("Content-Length", len(answer))
                self.send_header("ETag", '"1"')
                self.send_header("Last-Modified", email.utils.formatdate(s3.times.get(name), usegmt=True))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(answer[:len(answer) // 2] if fault == "cut" else answer)

            do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

        http.server.ThreadingHTTPServer.request_queue_size = 128
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def at(self, prefix):
        return f"s3://bucket/{prefix}?region=us-east-1&use_path_style=true&endpoint=http://127.0.0.1:{self.port}"

    def answer(self, method, name, query, body, only_new):
        prefix = query.get("prefix", "")
        if "list-type" in query:
            names = sorted(n for n in self.objects if n.startswith(prefix))
            folders = sorted({n[:n.index("/", len(prefix)) + 1] for n in names if "/" in n[len(prefix):]})
            return 200, ("<ListBucketResult><IsTruncated>false</IsTruncated>" + "".join(
                f"<Contents><Key>{n}</Key><Size>{len(self.objects[n])}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                for n in names if "/" not in n[len(prefix):]) +
                "".join(f"<CommonPrefixes><Prefix>{f}</Prefix></CommonPrefixes>" for f in folders) + "</ListBucketResult>").encode()
        if "uploads" in query and method == "GET":
            return 200, ("<ListMultipartUploadsResult>" + "".join(f"<Upload><Key>{n}</Key><UploadId>{i}</UploadId></Upload>"
                         for n, i in self.uploads if n.startswith(prefix)) + "</ListMultipartUploadsResult>").encode()
        if "uploads" in query:
            self.uploads[name, (id := os.urandom(8).hex())] = {}
            return 200, f"<InitiateMultipartUploadResult><UploadId>{id}</UploadId></InitiateMultipartUploadResult>".encode()
        if upload := "uploadId" in query and (name, query["uploadId"]):
            if upload not in self.uploads:
                return 404, error("NoSuchUpload")
            if method == "PUT":
                self.uploads[upload][int(query["partNumber"])] = body
                return 200, b""
            if method == "DELETE":
                del self.uploads[upload]
                return 204, b""
            body = b"".join(part for _, part in sorted(self.uploads[upload].items()))
        if method in ("PUT", "POST"):
            if only_new and name in self.objects:
                return 412, error("PreconditionFailed")
            self.objects[name], self.times[name] = body, time.time()
            self.uploads.pop(upload, None)
            return 200, b"<CompleteMultipartUploadResult></CompleteMultipartUploadResult>" if upload else b""
        if method == "DELETE":
            self.objects.pop(name, None)
            return 204, b""
        return (200, self.objects[name]) if name in self.objects else (404, error("NoSuchKey"))


def error(code):
    return f"<Error><Code>{code}</Code></Error>".encode()


def spawn(c, name, *words):
    """Starts a command, which the cluster ends if nothing else has. Its name must begin with m, so that it is taken for no node."""
    with open(c.path(name + ".log"), "w") as log:
        c.running[name] = subprocess.Popen([PICKET, *words, "--managers", c.managers], env=ENV, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    return c.running[name]


def insist(c, *words, seconds=30):
    """Asks one node after another until the answer is final."""
    for i in range(seconds * 10):
        nodes = c.nodes()
        reply = c.ask(nodes[i % len(nodes)], *words)
        if not isinstance(reply, OSError) and not (isinstance(reply, Refused) and str(reply).startswith(("UNAVAILABLE", "INDOUBT"))):
            break
        time.sleep(0.1)
    return reply


def read_feed(c, chain, cursor="OLDEST"):
    """Returns the entries after a cursor, and the next cursor or the error."""
    entries = []
    while isinstance(page := insist(c, "PICKET", "FEED", chain, cursor, "MOVES"), list):
        cursor = page[0]
        entries += page[1]
        if not page[2]:
            return entries, cursor
    return entries, page


def brief(said):
    """A command's output without its progress."""
    return " / ".join(line for line in said.splitlines() if not line.endswith("%"))


def files_with(folder, secret):
    found = []
    for at, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError), open(os.path.join(at, name), "rb") as f:
                if secret in f.read():
                    found.append(os.path.relpath(os.path.join(at, name), folder))
    return sorted(found)
