"""package_load.py NODES TAG...: a thread for each tag buys and gives until stdin ends, and prints what became of each request."""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from picket import InDoubt, Store, Unavailable, new_id

nodes, *tags = sys.argv[1:]
hasty, patient, ended = Store(nodes, patience=1), Store(nodes, patience=100), threading.Event()


def send(store, tag, kind, request_id):
    if kind == "bought":
        store.txn(tag, request_id, [("SPEND", f"{tag}:wallet", 3), ("INCR", f"{tag}:swords")])
    else:
        store.transfer(tag, request_id, [("GIVE", f"{tag}:wallet", f"{{bank}}:{tag}", 2)])
    os.write(1, f"{tag} {kind}\n".encode())


def work(tag):
    doubts = []
    while not ended.is_set():
        for kind in ("bought", "gave"):
            request_id = new_id()
            try:
                send(hasty, tag, kind, request_id)
            except Unavailable:  # It is never sent again, so the goods show if it was applied after all.
                os.write(1, f"{tag} unavailable\n".encode())
            except InDoubt:
                doubts.append((kind, request_id))
        time.sleep(0.005)
    for doubt in doubts:
        send(patient, tag, *doubt)


with ThreadPoolExecutor(len(tags)) as pool:
    workers = pool.map(work, tags)
    sys.stdin.read()
    ended.set()
    list(workers)
