"""What the leases_ scripts share: a cluster in three regions whose links can be slowed or cut, and clients that keep a record."""
import contextlib, socket, subprocess, time
from lib import Cluster, ENV, MANAGERS, now
import asyncio, struct, threading

REGIONS = "abc"
TRIPS = {"ac": 0.050, "bc": 0.060}  # Regions a and b are joined directly, so a late proxy cannot harm them.
RELAY = 23000


class Links:
    """A proxy that nftables puts between region c and the others. Clients and commands do not pass through it."""

    def __init__(self, region_at):
        self.region_at, self.trips, self.held = region_at, dict(TRIPS), set()
        self.lag = 0  # the most that the proxy itself has been late
        threading.Thread(target=lambda: asyncio.run(self.serve()), daemon=True).start()

    async def serve(self):
        for i, region in enumerate(REGIONS):
            await asyncio.start_server(lambda r, w, region=region: self.join(region, r, w), "127.0.0.1", RELAY + i)
        self.open = {pair: asyncio.Event() for pair in TRIPS}
        while True:
            for pair, event in self.open.items():
                event.clear() if pair in self.held else event.set()
            before = now()
            await asyncio.sleep(0.02)
            self.lag = max(self.lag, now() - before - 0.02)

    async def join(self, source, reader, writer):
        try:
            port, = struct.unpack("!2xH12x", writer.get_extra_info("socket").getsockopt(socket.SOL_IP, 80, 16))  # SO_ORIGINAL_DST
            pair = "".join(sorted(source + self.region_at[port & ~3]))
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(self.carry(pair, reader, far_writer), self.carry(pair, far_reader, writer))

    async def carry(self, pair, reader, writer):
        queue = asyncio.Queue()

        async def take():
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    queue.put_nowait((now() + self.trips[pair] / 2, data))
            queue.put_nowait((now() + self.trips[pair] / 2, None))
        taking = asyncio.create_task(take())
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - now())
            await self.open[pair].wait()
            if data is None or writer.is_closing():
                break
            writer.write(data)
        writer.close()
        await taking


class Regions(Cluster):
    """m1, n1, n4, ... are in region a; m2, n2, n5, ... in b; m3, n3, n6, ... in c."""

    def __init__(self, nodes=6, chains=6, init=()):
        self.region_at = {}
        self.links = Links(self.region_at)
        super().__init__(nodes, chains, init)

    @staticmethod
    def region(name):
        return REGIONS[(int(name[1:]) - 1) % 3]

    def of(self, regions, kind="mn"):
        return [n for n in self.ports if self.region(n) in regions and n[0] in kind]

    def route(self):
        rules = ""
        for i, region in enumerate(REGIONS):
            own = ", ".join(str(p) for p, r in self.region_at.items() if r == region)
            far = ", ".join(f"{p}-{p + 3}" for p, r in self.region_at.items() if "".join(sorted(r + region)) in TRIPS)
            rules += f"meta skgid {{ {own} }} tcp dport {{ {far} }} redirect to {RELAY + i}\n"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input="table ip far\nflush table ip far\ntable ip far {\nchain o { type nat hook output priority -100;\n" + rules + "}\n}\n")

    def start(self, *names):
        peers = ",".join(f"{m}=127.0.0.1:{self.ports[m]}" for m in MANAGERS)
        for name in names:
            self.ports[name] = self.ports.get(name) or self.new_port()
            self.region_at[self.ports[name]] = self.region(name)
        self.route()
        for name in names:
            role = ["manager", "--peers", peers] if name in MANAGERS else ["node", "--managers", self.managers, "--cache=64MiB"]
            argv = [self.binary, *role, "--name", name, "--region", self.region(name), "--dir", self.path(name), "--listen", f"127.0.0.1:{self.ports[name]}"]
            with open(self.path(name + ".log"), "a") as log:
                self.running[name] = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=ENV, group=self.ports[name])


class Clients:
    """On each of the given nodes, reads and increments a counter in each chain, for at most so many seconds."""

    def __init__(self, c, nodes, seconds=600, pause=0.3):
        self.keys, self.ends, self.wrong = c.keys, now() + seconds, []
        self.highest = dict.fromkeys(c.keys, 0)
        self.served = {(command, key): [] for command in ("GET", "INCR") for key in c.keys}
        self.refusals = []
        self.lock = threading.Lock()
        for node in nodes:
            for command, key in self.served:
                threading.Thread(target=self.work, args=(c, node, command, key, pause), daemon=True).start()

    def work(self, c, node, command, key, pause):
        while now() < self.ends:
            floor = self.highest[key]
            reply = c.ask(node, command, key)
            with self.lock:
                if isinstance(reply, Exception):
                    self.refusals.append((now(), command, key, node, str(reply)))
                else:
                    if int(reply or 0) < floor + (command == "INCR"):
                        self.wrong.append(f"{command} {key} on {node} gave {reply} after {floor}")
                    self.highest[key] = max(self.highest[key], int(reply or 0))
                    self.served[command, key].append(now())
            time.sleep(pause)

    def gaps(self, command, since):
        """For each chain, the longest time since then in which no node served the command."""
        def longest(times):
            times = [since, *(t for t in times if t > since), now()]
            return round(max(b - a for a, b in zip(times, times[1:])), 1)
        return [longest(self.served[command, key]) for key in self.keys]

    def last_refusal(self, command):
        return next((r[4] for r in reversed(self.refusals) if r[1] == command), None)
