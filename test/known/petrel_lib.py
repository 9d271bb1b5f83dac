"""What the petrel_ scripts share."""
import asyncio, contextlib, subprocess, threading, time


def far(c, group, seconds):
    """Leads that group's connections through proxies that delay each byte by so long, both ways."""
    async def pump(source, sink):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await source.read(65536):
                loop.call_later(seconds, lambda data=data: sink.is_closing() or sink.write(data))
        loop.call_later(seconds, sink.close)

    async def serve():
        for node in c.nodes():
            async def link(reader, writer, port=c.ports[node]):
                from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(pump(reader, to_node), pump(from_node, writer))
            await asyncio.start_server(link, "127.0.0.1", c.ports[node] + 500)
        await asyncio.Future()
    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    rules = "".join(f"meta skgid {group} tcp dport {c.ports[n]} redirect to :{c.ports[n] + 500}\n" for n in c.nodes())
    added = subprocess.run(["nft", "-f", "-"], text=True, input="table ip far {\nchain o { type nat hook output priority -100;\n" + rules + "}\n}\n")
    assert added.returncode == 0, "this kernel cannot redirect connections"
    time.sleep(.5)
