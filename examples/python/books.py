"""Closes the shop's books from an archive, with no cluster. The period must start before the shop's first sale.

    picket feed ARCHIVE --since TIME --until TIME | python3 books.py
"""

import json
import sys
from collections import Counter
from collections.abc import Iterable


def close(feed: Iterable[str]) -> bool:
    """Prints the coins of each kind of line, and reports whether every wallet holds the sum of its ledger."""
    wallets: dict[str, int] = {}
    ledgers: Counter[str] = Counter()
    totals: Counter[str] = Counter()
    for entry in feed:
        for command, key, *args in json.loads(entry).get("changes") or []:
            tag, _, name = str(key).rpartition(":")
            if (command, name) == ("SET", "wallet"):
                wallets[tag] = int(args[0])
            elif (command, name) == ("XADD", "ledger"):
                fields = dict(zip(args[1::2], args[2::2]))
                ledgers[tag] += int(fields["coins"])
                totals[fields["for"]] += int(fields["coins"])
    for what, coins in sorted(totals.items()):
        print(f"{what}: {coins}")
    print(f"in {len(wallets)} wallets: {sum(wallets.values())}")
    # A transfer that is pending at the period's end has taken coins, and has yet to write its line.
    wrong = sorted(tag for tag in {*wallets, *ledgers} if wallets.get(tag, 0) != ledgers[tag])
    for tag in wrong:
        print(f"{tag} has {wallets.get(tag, 0)}, but its ledger says {ledgers[tag]}")
    return not wrong and totals["move"] == 0


if __name__ == "__main__":
    if not close(sys.stdin):
        sys.exit("the books do not add up")
    print("the books add up")
