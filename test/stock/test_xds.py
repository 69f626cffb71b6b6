"""grpcio, under tritonclient, is steered past a frozen or stopping dispatcher by xDS."""

import json
import os
import signal
import sys
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import tritonclient.grpc as triton_grpc
from tritonclient.utils import InferenceServerException

from clients import MODEL, triton_inputs
from test_failover import child_named, wait_until
from test_up import HERE, LARKSPUR, fresh, larkspur, output, score

GAP = 0.01  # seconds between queries
TIMEOUT = 0.2  # seconds: two of steered.yaml's deadlines
PATIENT_TIMEOUT = 4  # seconds: no stall of the host fails such a call, but a frozen gateway still does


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

    def failures(self, seconds: float, first_timeout: float, later_timeout: float) -> list[tuple[float, str]]:
        """Sends queries open-loop, checks every score, and returns when each query that failed was sent, and why.

        The timeout changes after one second.
        """
        began = time.monotonic()

        def one() -> tuple[float, str] | None:
            sent = time.monotonic() - began
            timeout = first_timeout if sent < 1 else later_timeout
            query = fresh(timeout_us=int(timeout / 2 * 1e6))
            inputs = triton_inputs(triton_grpc, query)
            try:
                result = self.client.infer(
                    MODEL, inputs, request_id=query.id, timeout=query.timeout_us, client_timeout=timeout
                )
            except InferenceServerException as error:
                return sent, error.message()
            self.assertEqual(result.as_numpy("scores").tolist(), [score(query.shopper, p) for p in query.products])
            return None

        with ThreadPoolExecutor(100) as pool:
            futures = []
            for i in range(int(seconds / GAP)):
                time.sleep(max(0, began + i * GAP - time.monotonic()))
                futures.append(pool.submit(one))
            return [failure for future in futures if (failure := future.result(timeout=30))]

    def test_a_frozen_dispatcher_costs_its_share_for_under_a_second(self) -> None:
        for index, pid in enumerate(self.pids):
            wait_until(lambda: not self.failures(2, TIMEOUT, PATIENT_TIMEOUT))
            os.kill(pid, signal.SIGSTOP)
            try:
                failures = self.failures(3, TIMEOUT, PATIENT_TIMEOUT)
            finally:
                os.kill(pid, signal.SIGCONT)
            self.assertTrue(failures, "the frozen dispatcher had no share")
            print(f"dispatcher {index}: {len(failures)} failed; the last was {failures[-1]}", file=sys.stderr)
            self.assertLess(failures[-1][0], 1)

    def test_graceful_stops_lose_nothing(self) -> None:
        wait_until(lambda: not self.failures(1, TIMEOUT, PATIENT_TIMEOUT))
        with ThreadPoolExecutor(1) as pool:
            failures = pool.submit(self.failures, 8, first_timeout=2, later_timeout=2)
            for pid in self.pids[:-1]:
                time.sleep(0.5)
                os.kill(pid, signal.SIGTERM)
                time.sleep(3)
            self.assertEqual(failures.result(), [])
        self.assertEqual([pid for pid in self.pids if os.path.exists(f"/proc/{pid}")], self.pids[-1:])
