"""package_tour.py NODE CA PASSWORD: tries each call of the package, over TLS."""

import sys
import time
import unittest
import uuid

import picket
from picket import Store, new_id

node, ca, password = sys.argv[1:]
login = {"ssl": True, "ssl_ca_certs": ca, "password": password, "patience": 100}
store, text = Store(node, **login), Store([node], decode_responses=True, **login)


class Tour(unittest.TestCase):
    def test_a_purchase_and_its_repeats(self):
        store.txn("{py:1}", "fund", [("SET", "{py:1}:wallet", 2**60)])
        buy = [("SPEND", "{py:1}:wallet", 1), ("HINCRBY", "{py:1}:bag", "sword", 1)]
        for replies in store.txn("{py:1}", "buy", buy), store.txn("{py:1}", "buy", buy), store.outcome("{py:1}", "buy"):
            self.assertEqual(replies, [2**60 - 1, 1])
        with self.assertRaises(picket.IDReused) as caught:
            store.txn("{py:1}", "buy", buy[:1])
        self.assertIs(caught.exception.first_applied, True)
        dear = [("INCR", "{py:1}:n"), ("SPEND", "{py:1}:wallet", 2**61)]
        for call in lambda: store.txn("{py:1}", "dear", dear), lambda: store.outcome("{py:1}", "dear"):
            with self.assertRaises(picket.Refused) as caught:
                call()
            self.assertEqual(caught.exception.step, 1)
        self.assertIsNone(store.read("GET", "{py:1}:n"))
        self.assertRaises(picket.NotFound, store.outcome, "{py:1}", "unused")

    def test_a_transfer(self):
        store.txn("{py:2}", "fund", [("SET", "{py:2}:purse", 10)])
        for each in store, text:
            each.transfer("{py:2}", "gift", [("GIVE", "{py:2}:purse", "{py:3}:purse", 7)])
            self.assertEqual(each.outcome("{py:2}", "gift"), [])
        self.assertRaises(picket.Refused, store.transfer, "{py:2}", "more", [("GIVE", "{py:2}:purse", "{py:3}:purse", 7)])
        self.assertEqual({key: text.read("GET", key) for key in text.scan("{py:*:purse")}, {"{py:2}:purse": "3", "{py:3}:purse": "7"})

    def test_text_and_bytes_stay_whole(self):
        blob, words = bytes(range(256)), "\ufeff 007 \"é\" 🗡\r\n"
        tag = b"{py:\xff\r\n}"
        steps = [("MSET", tag + b"blob", blob, tag + b"text", words), ("MGET", tag + b"blob", tag + b"text")]
        self.assertEqual(store.txn(tag, b"\x00\xff", steps)[1], [blob, words.encode()])
        decoded = text.outcome(tag, b"\x00\xff")[1]
        self.assertEqual(decoded[1], words)
        self.assertEqual(store.txn(tag, "again", [("SET", tag, decoded[0]), ("GET", tag)])[1], blob)

    def test_an_error_that_a_script_returns_in_a_table_is_data(self):
        for words in "NOAUTH x", "WRONGPASS x", "MOVED x", "ASK x", "LOADING x", "ERR max number of clients reached":
            [[error]] = store.txn("{py:7}", new_id(), [("EVAL", "return {{err = ARGV[1]}}", 1, "{py:7}", words)])
            self.assertIsInstance(error, Exception)
            self.assertEqual(str(error), words)

    def test_a_new_id_is_a_uuid_v7_of_now(self):
        before, made, after = time.time_ns() // 10**6, uuid.UUID(new_id()), time.time_ns() // 10**6
        self.assertEqual((made.version, made.variant), (7, uuid.RFC_4122))
        self.assertTrue(before <= made.int >> 80 <= after)
        self.assertRaises(picket.IDExpired, store.txn, "{py:4}", "00000000" + str(made)[8:], [("INCR", "{py:4}")])

    def test_an_error_names_its_cause(self):
        step = ("INCR", "{py:5}")
        for cause, call in {
            r"steps\[0\]\[2\] must be text, bytes or a number, not None": lambda: store.txn("{py:5}", "a", [("SET", "{py:5}", None)]),
            r"steps\[1\]\[2\] .* not True": lambda: store.txn("{py:5}", "a", [step, ("SET", "{py:5}", True)]),
            r"steps\[0\] must be a list of words": lambda: store.txn("{py:5}", "a", step),
            "steps must be a list": lambda: store.txn("{py:5}", "a", None),
            "at least one step": lambda: store.transfer("{py:5}", "a", []),
            "request ID must be": lambda: store.txn("{py:5}", None, [step]),
            "1 to 128 bytes, not 130": lambda: store.txn("{py:5}", "é" * 65, [step]),
            "not valid text": lambda: store.txn("{py:5}", "\ud800", [step]),
            "CROSSSLOT": lambda: store.txn("{py:6}", "a", [step]),
            "LPUSH": lambda: store.txn("{py:5}", "a", [("LPUSH", "{py:5}", 1)]),
            "needs a {hash tag}": lambda: store.transfer("py", "a", [("GIVE", "py", "{py:5}", 1)]),
            "INCR is not known to be safe to repeat": lambda: store.read(*step),
            "HOST:PORT, not 'localhost'": lambda: Store("localhost"),
            "at least one node": lambda: Store([]),
            "patience": lambda: Store(node, patience=0),
        }.items():
            self.assertRaisesRegex(picket.Invalid, cause, call)
        self.assertRaises(picket.NotFound, store.outcome, "{py:5}", "a")
        for wrong in "wrong", None:
            self.assertRaises(picket.Denied, Store(node, **{**login, "password": wrong}).txn, "{py:5}", "a", [step])


unittest.main(argv=sys.argv[:1])
