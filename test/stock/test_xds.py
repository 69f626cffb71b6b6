"""grpcio, under tritonclient, is steered past a frozen or stopping dispatcher by xDS."""

import json
import os
import signal
import sys
import time
import unittest
import uuid
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import repeat, takewhile
from unittest.mock import patch

import tritonclient.grpc as triton_grpc
from tritonclient.utils import InferenceServerException

from calm import AFTERMATH, WATCH, judges, wait_until
from clients import MODEL, triton_inputs
from test_failover import child_named
from test_up import HERE, LARKSPUR, fresh, larkspur, output, score

GAP = 0.01  # seconds between queries
EACH_SECOND = round(1 / GAP)
TIMEOUT = 0.2  # seconds: two of steered.yaml's deadlines
PATIENT_TIMEOUT = 4.0  # seconds: a stall of the host seldom fails such a call, but a frozen gateway still does
SLACK = 0.05  # seconds


@dataclass
class Failure:
    sent: float
    ended: float
    timeout: float
    text: str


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

    def failures(self, timeouts: Iterable[float]) -> list[Failure]:
        """Sends a query for each timeout, open-loop, and checks its scores."""

        def one(timeout: float) -> Failure | None:
            query, sent = fresh(timeout_us=int(timeout / 2 * 1e6)), time.time()
            inputs = triton_inputs(triton_grpc, query)
            try:
                result = self.client.infer(
                    MODEL, inputs, request_id=query.id, timeout=query.timeout_us, client_timeout=timeout
                )
            except InferenceServerException as error:
                return Failure(sent, time.time(), timeout, error.message())
            self.assertEqual(result.as_numpy("scores").tolist(), [score(query.shopper, p) for p in query.products])
            return None

        began, futures = time.monotonic(), []
        with ThreadPoolExecutor(100) as pool:
            for i, timeout in enumerate(timeouts):
                time.sleep(max(0, began + i * GAP - time.monotonic()))
                futures.append(pool.submit(one, timeout))
        return [failure for future in futures if (failure := future.result())]

    def is_a_second_answered(self) -> bool:
        return not self.failures([PATIENT_TIMEOUT] * EACH_SECOND)

    def play_three_seconds(self) -> list[Failure]:
        """A second of calls that fail quickly gives the library its cause. The calls after them are patient."""
        return self.failures([TIMEOUT] * EACH_SECOND + [PATIENT_TIMEOUT] * 2 * EACH_SECOND)

    def is_settled(self) -> bool:
        """Two seconds of calls fail only where the host has stalled."""
        failures = self.failures([TIMEOUT] * EACH_SECOND + [PATIENT_TIMEOUT] * EACH_SECOND)
        return all(f.timeout == TIMEOUT and WATCH.stalled(f.sent - AFTERMATH, f.ended, SLACK) for f in failures)

    def has_left(self) -> bool:
        return all(failure.timeout == TIMEOUT for failure in self.play_three_seconds())

    def test_a_frozen_dispatcher_costs_its_share_for_under_a_second(self) -> None:
        for index, pid in enumerate(self.pids):
            wait_until(self.is_settled)
            os.kill(pid, signal.SIGSTOP)
            try:
                struck, failures = time.time(), self.play_three_seconds()
                if judges(self, "a frozen dispatcher is left in a second", struck - AFTERMATH, struck + 3, SLACK):
                    self.assertTrue(failures, "the frozen dispatcher had no share")
                    print(f"dispatcher {index}: {len(failures)} failed; the last was {failures[-1]}", file=sys.stderr)
                    self.assertLess(failures[-1].sent - struck, 1)
                else:
                    wait_until(self.has_left)
            finally:
                os.kill(pid, signal.SIGCONT)

    def test_graceful_stops_lose_nothing(self) -> None:
        def stop_in_turn() -> None:
            for pid in self.pids[:-1]:
                time.sleep(0.5)
                os.kill(pid, signal.SIGTERM)
                wait_until(partial(has_ended, pid), limit=3)
            time.sleep(1)

        wait_until(self.is_a_second_answered)
        with ThreadPoolExecutor(1) as pool:
            stops = pool.submit(stop_in_turn)
            failures = self.failures(takewhile(lambda _: not stops.done(), repeat(2.0)))
            stops.result()
        self.assertEqual(
            [f for f in failures if judges(self, "a stop loses no call", f.sent - AFTERMATH, f.ended, SLACK)], []
        )
        self.assertFalse(has_ended(self.pids[-1]))
