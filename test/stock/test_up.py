"""Stock clients get right scores and the right refusals from `larkspur up`."""

import json
import random
import subprocess
import time
import unittest
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, ClassVar

import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http

from clients import CLIENTS, MODEL, SERVICE, Client, Query, RefusedError

HERE = Path(__file__).parent
LARKSPUR = str(HERE / "../../bin/larkspur")
MASK = 2**64 - 1
PATIENCE_SECONDS = 300  # for anything, on a starved host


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


def fresh(products: int = 3, timeout_us: int = 10_000_000) -> Query:
    draw = random.Random(products)
    return Query(uuid.uuid4().hex, draw.getrandbits(64), [draw.getrandbits(64) for _ in range(products)], timeout_us)


def output(*command: str) -> str:
    return subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS)


def wait_until(ready: Callable[[], bool]) -> None:
    give_up = time.monotonic() + PATIENCE_SECONDS
    while not ready():
        assert time.monotonic() < give_up, "gave up waiting"
        time.sleep(0.05)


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

    def refusal(self, client: Client, query: Query) -> str:
        with self.assertRaises(RefusedError) as caught:
            client(self.first, query)
        return str(caught.exception)

    def expect(self, client: Client, query: Query, failure: str, text: str) -> None:
        self.assertIn(CLIENTS[client][failure], text)
        self.assertIn(f'{failure}: query "{query.id}"', text)


class Serving(Cluster):
    flags = ("--policy=pack",)  # the baselines can't split a query that is larger than any call

    def test_scores(self) -> None:
        for client in CLIENTS:
            for products in (1, 250, 10_000):
                with self.subTest(client.__name__, products=products):
                    query = fresh(products)
                    self.assertEqual(client(self.first, query), [score(query.shopper, p) for p in query.products])

    def test_an_id_is_answered_once_across_protocols_and_dispatchers(self) -> None:
        for client in CLIENTS:
            query = fresh()
            client(self.cluster["dispatchers"][-1], query)
            for again in CLIENTS:
                with self.subTest(client.__name__, again=again.__name__):
                    self.expect(again, query, "duplicate ID", self.refusal(again, query))

    def test_a_dated_query_is_remembered_or_unavailable(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh()
                for seconds_ago in (70, -70):
                    query.sent_at_us = time.time_ns() // 1000 - seconds_ago * 1_000_000
                    self.expect(client, query, "unavailable", self.refusal(client, query))
                query.sent_at_us = time.time_ns() // 1000
                self.assertEqual(client(self.first, query), [score(query.shopper, p) for p in query.products])
                self.expect(client, query, "duplicate ID", self.refusal(client, query))

    def test_too_many_products(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh(10_001)
                self.expect(client, query, "invalid", self.refusal(client, query))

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
        result = json.loads(output(LARKSPUR, "query", *flags, "--deadline=10s", "--shopper=7", "8", "9"))
        self.assertEqual(result["scores"], [score(7, 8), score(7, 9)])
        (explanation,) = json.loads(output(LARKSPUR, "explain", *flags, result["id"]))
        self.assertEqual((explanation["dispatcher"], explanation["products"]), (result["dispatcher"], 2))


class WithoutMachines(Cluster):
    flags = ("--no-cloud",)

    def test_overloaded(self) -> None:
        for client in CLIENTS:
            with self.subTest(client.__name__):
                query = fresh()
                self.expect(client, query, "overloaded", self.refusal(client, query))
                self.expect(client, query, "duplicate ID", self.refusal(client, query))

    def test_too_slow(self) -> None:
        worker = ["worker", "--simulate", "--catalog", str(HERE / "stalled.yaml"), "--log-level=warn"]
        worker += ["--dispatchers", self.first["addr"], "--credentials", self.cluster["credentials"]]
        for client in CLIENTS:
            # A new machine each time, since the dispatcher learns how slow it is.
            with self.subTest(client.__name__), larkspur(*worker) as machine:
                self.wait_until_ready(True)
                query = fresh(timeout_us=2_000_000)
                text = self.refusal(client, query)
                machine.kill()
                self.wait_until_ready(False)
                self.expect(client, query, "deadline exceeded", text)

    def wait_until_ready(self, ready: bool) -> None:
        with triton_http.InferenceServerClient(self.first["http"]) as client:
            wait_until(lambda: client.is_server_ready() == ready)
