"""Stock clients get right scores and the right refusals from `larkspur up`."""

import json
import random
import re
import subprocess
import time
import unittest
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, ClassVar

import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http

from calm import AFTERMATH, judges, wait_until
from clients import CLIENTS, MODEL, SERVICE, Client, Query, RefusedError

HERE = Path(__file__).parent
LARKSPUR = str(HERE / "../../bin/larkspur")
MASK = 2**64 - 1
PATIENCE_SECONDS = 300  # only ends a command that hangs
SLACK = 0.2  # seconds: half of the time that the registrars get to answer


def embed(identifier: int, salt: int) -> list[int]:
    x = (identifier ^ salt) * 0x9E3779B97F4A7C15 & MASK
    x ^= x >> 32
    x = x * 0xD6E8FEB86659FD93 & MASK
    x ^= x >> 32
    return [(x >> 8 * i & 127) - 64 for i in range(8)]


def score(shopper: int, product: int) -> float:
    """The formula in docs/model.md."""
    towers = zip(embed(shopper, 0x53484F5050455253), embed(product, 0x50524F4455435453), strict=True)
    return sum(s * p for s, p in towers) / 4096


def fresh(products: int = 3, timeout_us: int = 5_000_000) -> Query:
    draw = random.Random(products)
    return Query(uuid.uuid4().hex, draw.getrandbits(64), [draw.getrandbits(64) for _ in range(products)], timeout_us)


def output(*command: str) -> str:
    return subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS)


@contextmanager
def larkspur(*args: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen([LARKSPUR, *args], stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


class Cluster(unittest.TestCase):
    flags: tuple[str, ...] = ()
    cluster: ClassVar[dict[str, Any]]
    first: ClassVar[dict[str, str]]

    @classmethod
    def setUpClass(cls) -> None:
        up = cls.enterClassContext(larkspur("up", "--json", *cls.flags))
        assert up.stdout
        cls.cluster = json.loads(up.stdout.readline())
        cls.first = cls.cluster["dispatchers"][0]

    def ask(self, client: Client, query: Query, dispatcher: int = 0, failure: str | None = None) -> list[float]:
        """Skips the rest of the test if a stall can explain a refusal other than that failure."""
        sent = time.time()
        try:
            return client(self.cluster["dispatchers"][dispatcher], query)
        except RefusedError as refusal:
            unexpected = not failure or f"{failure}: query" not in str(refusal)
            is_of_time = re.search("(unavailable|overloaded|deadline exceeded): query", str(refusal))
            if unexpected and is_of_time and not judges(self, "a refusal", sent - AFTERMATH, time.time(), SLACK):
                self.skipTest(str(refusal))
            raise

    def expect(self, client: Client, query: Query, failure: str) -> None:
        with self.assertRaises(RefusedError) as caught:
            self.ask(client, query, failure=failure)
        self.assertIn(CLIENTS[client][failure], str(caught.exception))
        self.assertIn(f'{failure}: query "{query.id}"', str(caught.exception))


class Serving(Cluster):
    flags = ("--policy=pack",)  # the baselines can't split a query that is larger than any call

    def test_scores(self) -> None:
        for client in CLIENTS:
            for products in (1, 250, 10_000):
                with self.subTest(client.__name__, products=products):
                    query = fresh(products)
                    self.assertEqual(self.ask(client, query), [score(query.shopper, p) for p in query.products])

    def test_an_id_is_answered_once_across_protocols_and_dispatchers(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh()
                self.ask(client, query, dispatcher=-1)
                for again in CLIENTS:
                    with self.subTest(again=again.__name__):
                        self.expect(again, query, "duplicate ID")

    def test_a_dated_query_is_remembered_or_unavailable(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh()
                for seconds_ago in (70, -70):
                    query.sent_at_us = time.time_ns() // 1000 - seconds_ago * 1_000_000
                    self.expect(client, query, "unavailable")
                query.sent_at_us = time.time_ns() // 1000
                self.assertEqual(self.ask(client, query), [score(query.shopper, p) for p in query.products])
                self.expect(client, query, "duplicate ID")

    def test_too_many_products(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh(10_001)
                self.expect(client, query, "invalid")

    def test_metadata_and_health(self) -> None:
        for module, address in ((triton_http, "http"), (triton_grpc, "grpc")):
            as_json = {"as_json": True} if module is triton_grpc else {}
            with self.subTest(address), module.InferenceServerClient(self.first[address]) as client:
                self.assertTrue(client.is_server_live())
                wait_until(client.is_server_ready)  # which it isn't for a moment after a stall
                wait_until(partial(client.is_model_ready, MODEL))
                self.assertFalse(client.is_model_ready("other"))
                self.assertEqual(client.get_server_metadata(**as_json)["name"], "larkspur")
                self.assertEqual(client.get_model_metadata(MODEL, **as_json)["outputs"][0]["datatype"], "FP32")
                config = client.get_model_config(MODEL, **as_json)
                features = config.get("config", config)["input"][2]
                self.assertEqual((features["data_type"], features["optional"]), ("TYPE_FP32", True))
        self.assertIn(SERVICE, output("grpcurl", "-plaintext", self.first["grpc"], "list"))
        self.assertIn('"SERVING"', output("grpcurl", "-plaintext", self.first["grpc"], "grpc.health.v1.Health/Check"))

    def test_query_and_explain_commands(self) -> None:
        flags = ["--json", "--admin", ",".join(self.cluster["controllers"])]
        flags += ["--credentials", self.cluster["credentials"]]
        result = json.loads(output(LARKSPUR, "query", *flags, "--deadline=5s", "--shopper=7", "8", "9"))
        self.assertEqual(result["scores"], [score(7, 8), score(7, 9)])
        (explanation,) = json.loads(output(LARKSPUR, "explain", *flags, result["id"]))
        self.assertEqual((explanation["dispatcher"], explanation["products"]), (result["dispatcher"], 2))


class WithoutMachines(Cluster):
    flags = ("--no-cloud",)

    def test_overloaded(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh()
                self.expect(client, query, "overloaded")
                self.expect(client, query, "duplicate ID")

    def test_too_slow(self) -> None:
        worker = ["worker", "--simulate", "--catalog", str(HERE / "stalled.yaml"), "--log-level=warn"]
        worker += ["--dispatchers", self.first["addr"], "--credentials", self.cluster["credentials"]]
        for client in CLIENTS:
            # A new machine each time, since the dispatcher learns how slow it is.
            with self.subTest(client.__name__), larkspur(*worker) as machine:
                self.wait_until_ready(True)
                try:
                    self.expect(client, fresh(timeout_us=2_000_000), "deadline exceeded")
                finally:
                    machine.kill()
                    self.wait_until_ready(False)

    def wait_until_ready(self, ready: bool) -> None:
        with triton_http.InferenceServerClient(self.first["http"]) as client:
            wait_until(lambda: client.is_server_ready() == ready, limit=10)
