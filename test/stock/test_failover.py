"""tritonclient rides out the death or freeze of a dispatcher: by `larkspur proxy`, HAProxy or gRPC's own balancing."""

import json
import math
import os
import re
import signal
import socket
import subprocess
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http
from tritonclient.utils import InferenceServerException

from calm import AFTERMATH, judges, wait_until
from clients import MODEL, Query, RefusedError, triton_binary, triton_inputs, triton_json, triton_stream, triton_unary
from test_up import HERE, PATIENCE_SECONDS, fresh, larkspur, score

BALANCERS = HERE / "../../deploy/balancers"
DEADLINE = 0.5  # seconds, as in failover.yaml
SLACK = DEADLINE / 10
PATIENT_DEADLINE = 3  # seconds, which a starved host meets too
GAP = 0.02  # seconds between queries
Send = Callable[[Query], list[float]]


@dataclass
class Outcome:
    sent: float
    ended: float
    refusal: str | None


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

    def offer(self, senders: list[Send], seconds: int, deadline: float) -> list[Outcome]:
        """Sends queries open-loop, and checks every score. Each must end, though a frozen dispatcher never wakes."""

        def one(send: Send) -> Outcome:
            query, sent, refusal = fresh(timeout_us=int(deadline * 1e6)), time.time(), None
            try:
                self.assertEqual(send(query), [score(query.shopper, p) for p in query.products])
            except RefusedError as error:
                refusal = str(error)
            return Outcome(sent, time.time(), refusal)

        began, futures = time.monotonic(), []
        with ThreadPoolExecutor(100) as pool:
            for i in range(int(seconds / GAP)):
                time.sleep(max(0, began + i * GAP - time.monotonic()))
                futures.append(pool.submit(one, senders[i % len(senders)]))
            return [future.result(timeout=PATIENCE_SECONDS) for future in futures]

    def play(self, senders: list[Send], fault: Callable[[int], None]) -> list[Outcome]:
        """Sends queries from a second before the fault until four after. Only those around it may be refused."""

        def strike(victim: int) -> float:
            time.sleep(1)
            began = time.time()
            fault(victim)
            return began

        with ThreadPoolExecutor(1) as pool:
            striking = pool.submit(strike, self.scoring_dispatcher())
            outcomes = self.offer(senders, 5, DEADLINE)
        struck = striking.result()
        self.expect_none(
            "no refusal before the fault", [o for o in outcomes if o.refusal and o.sent < struck - 2 * DEADLINE]
        )
        after = [o for o in outcomes if o.refusal and o.sent > struck + 3]
        self.expect_none("no refusal from 3 s after the fault", after, since=struck)
        # However much the host stalls, the lost dispatcher must be left.
        wait_until(lambda: not any(o.refusal for o in self.offer(senders, 1, PATIENT_DEADLINE)))
        return outcomes

    def expect_none(self, check: str, failures: list[Outcome], since: float = math.inf) -> None:
        """Only a stall in a query's time, just before it, or since that time, sets it aside."""
        self.assertEqual(
            [o for o in failures if judges(self, check, min(since, o.sent - AFTERMATH), o.ended, SLACK)], []
        )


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
            outcomes = self.play(each_client(addresses), fault)
        self.expect_none("a query ends within two deadlines", [o for o in outcomes if o.ended - o.sent > 2 * DEADLINE])
        others = [
            o for o in outcomes if o.refusal and not re.search("(overloaded|deadline exceeded): query", o.refusal)
        ]
        self.expect_none("a refusal is overloaded or deadline exceeded", others)

    def test_killed(self) -> None:
        self.ride_out(self.kill)

    def test_frozen(self) -> None:
        self.ride_out(self.freeze)


class Balancer(Failover):
    def expect_bounded(self, outcomes: list[Outcome]) -> None:
        """A balancer only starts to give up after two deadlines."""
        self.expect_none(
            "a query ends within three deadlines", [o for o in outcomes if o.ended - o.sent > 3 * DEADLINE]
        )


class HAProxy(Balancer):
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
            self.expect_bounded(self.play(each_client(addresses), self.kill))

    def test_frozen(self) -> None:
        with self.haproxy() as addresses:
            self.expect_bounded(self.play(each_client(addresses), self.freeze))


class GRPCBalancing(Balancer):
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
                seconds = 2 * query.timeout_us / 1e6
                result = client.infer(
                    MODEL, inputs, request_id=query.id, timeout=query.timeout_us, client_timeout=seconds
                )
            except InferenceServerException as error:
                raise RefusedError(error.message()) from error
            return list(result.as_numpy("scores").tolist())

        return send

    def test_killed(self) -> None:
        self.expect_bounded(self.play([self.sender()], self.kill))

    def test_frozen(self) -> None:
        self.expect_bounded(self.play([self.sender()], self.freeze))
