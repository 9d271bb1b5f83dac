"""package_verdicts.py NODE ID...: sends a transfer with each ID, and prints what became of it."""

import sys
from concurrent.futures import ThreadPoolExecutor

import picket

node, *ids = sys.argv[1:]


def verdict(request_id):
    try:
        picket.Store(node, patience=100).transfer("{a}", request_id, [("GIVE", "{a}", "{b}", 1)])
        return "done"
    except picket.Refused as error:
        return f"{type(error).__name__} {'-' if error.step is None else error.step}"
    except (picket.IDReused, picket.IDErased) as error:
        return f"{type(error).__name__} {'-' if error.first_applied is None else int(error.first_applied)}"
    except picket.PicketError as error:
        return type(error).__name__


with ThreadPoolExecutor(4) as pool:
    print(*pool.map(verdict, ids), sep="\n")
