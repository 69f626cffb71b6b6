"""tritonclient rides out the death or freeze of a dispatcher: by `larkspur proxy`, HAProxy or gRPC's own balancing."""

import json
import os
import signal
import socket
import subprocess
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http
from tritonclient.utils import InferenceServerException

from clients import MODEL, Query, RefusedError, triton_binary, triton_inputs, triton_json, triton_stream, triton_unary
from test_up import HERE, fresh, larkspur, score, wait_until

BALANCERS = HERE / "../../deploy/balancers"
DEADLINE = 3  # seconds, as in failover.yaml
GAP = 0.02  # seconds between queries
Send = Callable[[Query], list[float]]


def is_ready(address: str) -> bool:
    try:
        with triton_http.InferenceServerClient(address) as client:
            return bool(client.is_server_ready())
    except OSError:
        return False


@contextmanager
def free_address() -> Iterator[str]:
    """A socket that is bound but doesn't listen keeps the kernel from giving its port to another program."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


def child_named(parent: int, name: str) -> int:
    threads = Path(f"/proc/{parent}/task").glob("*/children")
    children = [int(pid) for thread in threads for pid in thread.read_text().split()]
    (pid,) = (pid for pid in children if f"--name={name}" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"))
    return pid


class Failover(unittest.TestCase):
    def setUp(self) -> None:
        self.up = self.enterContext(larkspur("up", str(HERE / "failover.yaml"), "--json"))
        assert self.up.stdout
        self.cluster: dict[str, Any] = json.loads(self.up.stdout.readline())
        self.dispatchers: list[dict[str, str]] = self.cluster["dispatchers"]

    def scoring_dispatcher(self) -> int:
        """The process, among this cluster's, of the dispatcher that holds the machines."""
        query = fresh()
        with triton_http.InferenceServerClient(self.dispatchers[0]["http"]) as client:
            result = client.infer(MODEL, triton_inputs(triton_http, query), timeout=query.timeout_us)
        return child_named(self.up.pid, result.get_response()["parameters"]["dispatcher"])

    def freeze(self, pid: int) -> None:
        os.kill(pid, signal.SIGSTOP)
        self.addCleanup(os.kill, pid, signal.SIGKILL)

    def kill(self, pid: int) -> None:
        os.kill(pid, signal.SIGSTOP)  # for a moment, so that queries are open when it dies
        time.sleep(3 * GAP)
        os.kill(pid, signal.SIGKILL)

    def play(self, senders: list[Send], fault: Callable[[int], None]) -> list[str]:
        """Checks every score, and returns the refusals. Each query must end, though a frozen dispatcher never wakes.

        All of a second's queries must be answered before the fault, and again after it. The simulator judges how soon.
        """
        refusals: list[str] = []

        def one(send: Send) -> str | None:
            query = fresh(timeout_us=DEADLINE * 1_000_000)
            try:
                self.assertEqual(send(query), [score(query.shopper, p) for p in query.products])
            except RefusedError as error:
                return str(error)
            return None

        def is_a_second_answered(halfway: Callable[[], None] = lambda: None) -> bool:
            began, queries = time.monotonic(), int(1 / GAP)
            futures = []
            with ThreadPoolExecutor(queries + 1) as pool:
                for i in range(queries):
                    time.sleep(max(0, began + i * GAP - time.monotonic()))
                    if i == queries // 2:
                        struck = pool.submit(halfway)
                    futures.append(pool.submit(one, senders[i % len(senders)]))
                struck.result()
                refused = [refusal for future in futures if (refusal := future.result(timeout=30))]
            refusals.extend(refused)
            return not refused

        wait_until(is_a_second_answered)
        is_a_second_answered(halfway=partial(fault, self.scoring_dispatcher()))
        wait_until(is_a_second_answered)
        return refusals


def each_client(addresses: dict[str, str]) -> list[Send]:
    return [partial(client, addresses) for client in (triton_unary, triton_stream, triton_binary, triton_json)]


class Proxy(Failover):
    def ride_out(self, fault: Callable[[int], None]) -> None:
        flags = ["--dispatchers", self.dispatchers[0]["addr"], "--credentials", self.cluster["credentials"]]
        with larkspur("proxy", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", *flags) as proxy:
            assert proxy.stdout
            addresses = json.loads(proxy.stdout.readline())
            wait_until(lambda: is_ready(addresses["http"]))
            with triton_http.InferenceServerClient(addresses["http"]) as client:
                self.assertEqual(client.get_model_metadata(MODEL)["versions"], ["1"])
            refusals = self.play(each_client(addresses), fault)
        for refusal in refusals:
            self.assertRegex(refusal, "(overloaded|deadline exceeded): query")

    def test_killed(self) -> None:
        self.ride_out(self.kill)

    def test_frozen(self) -> None:
        self.ride_out(self.freeze)


class HAProxy(Failover):
    @contextmanager
    def haproxy(self) -> Iterator[dict[str, str]]:
        addresses = {protocol: self.enterContext(free_address()) for protocol in ("http", "grpc")}
        env = {"LISTEN_REST": addresses["http"], "LISTEN_GRPC": addresses["grpc"]}
        env |= {"TWO_DEADLINES": f"{2000 * DEADLINE:.0f}ms", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        for n, d in enumerate(self.dispatchers, 1):
            env[f"HOST_{n}"], env[f"REST_{n}"] = d["http"].split(":")
            env[f"GRPC_{n}"] = d["grpc"].split(":")[1]
        with subprocess.Popen(["haproxy", "-db", "-f", BALANCERS / "haproxy.cfg"], env=env) as process:
            try:
                wait_until(lambda: is_ready(addresses["http"]))
                yield addresses
            finally:
                process.terminate()

    def test_killed(self) -> None:
        with self.haproxy() as addresses:
            self.play(each_client(addresses), self.kill)

    def test_frozen(self) -> None:
        with self.haproxy() as addresses:
            self.play(each_client(addresses), self.freeze)


class GRPCBalancing(Failover):
    def sender(self) -> Send:
        target = "ipv4:" + ",".join(d["grpc"] for d in self.dispatchers)  # in production, a DNS name with these
        options = [
            ("grpc.service_config", (BALANCERS / "grpc-service-config.json").read_text()),
            ("grpc.keepalive_time_ms", 1000),
            ("grpc.keepalive_timeout_ms", 500),
            ("grpc.http2.ping_timeout_ms", 500),
            ("grpc.http2.max_pings_without_data", 0),
        ]
        client = self.enterContext(triton_grpc.InferenceServerClient(target, channel_args=options))

        def send(query: Query) -> list[float]:
            inputs = triton_inputs(triton_grpc, query)
            try:
                result = client.infer(
                    MODEL, inputs, request_id=query.id, timeout=query.timeout_us, client_timeout=2 * DEADLINE
                )
            except InferenceServerException as error:
                raise RefusedError(error.message()) from error
            return list(result.as_numpy("scores").tolist())

        return send

    def test_killed(self) -> None:
        self.play([self.sender()], self.kill)

    def test_frozen(self) -> None:
        self.play([self.sender()], self.freeze)
