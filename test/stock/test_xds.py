"""grpcio, under tritonclient, is steered past a frozen or stopping dispatcher by xDS."""

import json
import os
import signal
import time
import unittest
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import repeat, takewhile
from unittest.mock import patch

import tritonclient.grpc as triton_grpc
from tritonclient.utils import InferenceServerException

from clients import MODEL, Query, RefusedError, resend, triton_inputs
from test_failover import child_named
from test_up import HERE, LARKSPUR, fresh, larkspur, output, score, wait_until

GAP = 0.01  # seconds between queries
EACH_SECOND = round(1 / GAP)
TIMEOUT = 0.2  # seconds: two of steered.yaml's deadlines
PATIENT_TIMEOUT = 4.0  # seconds: a stall of the host seldom fails such a call, but a frozen gateway still does
LONG_TIMEOUT = 20.0  # seconds: no stall does


def has_ended(pid: int) -> bool:
    return not os.path.exists(f"/proc/{pid}")


class XDS(unittest.TestCase):
    def setUp(self) -> None:
        up = self.enterContext(larkspur("up", str(HERE / "../../e2e/testdata/steered.yaml"), "--json"))
        assert up.stdout
        dispatchers = json.loads(up.stdout.readline())["dispatchers"]
        # The first is the caller's xDS server.
        self.pids = [child_named(up.pid, d["name"]) for d in dispatchers]
        bootstrap = json.loads(output(LARKSPUR, "bootstrap", dispatchers[0]["grpc"]))
        # In production, this is a DNS name with those addresses.
        bootstrap["xds_servers"][0]["server_uri"] = "ipv4:" + ",".join(d["grpc"] for d in dispatchers)
        self.enterContext(patch.dict(os.environ, GRPC_XDS_BOOTSTRAP_CONFIG=json.dumps(bootstrap)))
        # The library reads the variable again for each new target.
        self.client = self.enterContext(triton_grpc.InferenceServerClient(f"xds:///{uuid.uuid4().hex}"))

    def send(self, query: Query, timeout: float) -> list[float]:
        inputs = triton_inputs(triton_grpc, query)
        try:
            result = self.client.infer(
                MODEL, inputs, request_id=query.id, timeout=query.timeout_us, client_timeout=timeout
            )
        except InferenceServerException as error:
            raise RefusedError(error.message()) from error
        return list(result.as_numpy("scores").tolist())

    def failures(self, timeouts: Iterable[float]) -> list[tuple[float, str]]:
        """Sends a query for each timeout, open-loop, and checks its scores. Returns each failure's timeout and text."""

        def one(timeout: float) -> tuple[float, str] | None:
            query = fresh(timeout_us=int(timeout / 2 * 1e6))
            try:
                scores = resend(lambda: self.send(query, timeout))
            except RefusedError as refusal:
                return timeout, str(refusal)
            self.assertEqual(scores, [score(query.shopper, p) for p in query.products])
            return None

        began, futures = time.monotonic(), []
        with ThreadPoolExecutor(100) as pool:
            for i, timeout in enumerate(timeouts):
                time.sleep(max(0, began + i * GAP - time.monotonic()))
                futures.append(pool.submit(one, timeout))
        return [failure for future in futures if (failure := future.result())]

    def is_a_second_answered(self) -> bool:
        return not self.failures([PATIENT_TIMEOUT] * EACH_SECOND)

    def has_left(self) -> bool:
        """A second of calls that fail quickly gives the library its cause. The calls after them must be answered."""
        failures = self.failures([TIMEOUT] * EACH_SECOND + [PATIENT_TIMEOUT] * 2 * EACH_SECOND)
        return all(timeout == TIMEOUT for timeout, _ in failures)

    def test_a_frozen_dispatcher_is_left(self) -> None:
        """The tests in virtual time judge how soon."""
        for pid in self.pids:
            wait_until(self.is_a_second_answered)
            os.kill(pid, signal.SIGSTOP)
            try:
                wait_until(self.has_left)
            finally:
                os.kill(pid, signal.SIGCONT)

    def test_graceful_stops_lose_nothing(self) -> None:
        def stop_in_turn() -> None:
            for pid in self.pids[:-1]:
                time.sleep(0.5)
                os.kill(pid, signal.SIGTERM)
                wait_until(partial(has_ended, pid))
            time.sleep(1)

        wait_until(self.is_a_second_answered)
        with ThreadPoolExecutor(1) as pool:
            stops = pool.submit(stop_in_turn)
            self.assertEqual(self.failures(takewhile(lambda _: not stops.done(), repeat(LONG_TIMEOUT))), [])
            stops.result()
        self.assertFalse(has_ended(self.pids[-1]))
