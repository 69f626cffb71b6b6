"""Takes a DLRM-shaped model from profile to a canary and back, and checks every answer against its server's own."""

import argparse
import itertools
import json
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

import model
from calling import RefusedError, call
from protocol import Message, Tensors, decode, encode
from runner import PATIENCE_SECONDS, Runner, fail, read_settings

HERE = Path(__file__).parent.resolve()
PATH = "/v2/models/dlrm"
VERSIONS = ("1", "2")
# Small queries that come together are merged, and one of 2,500 products is split, as no batch takes over 1,000.
SIZES = [1, 2, 15, 15, 15, 15, 250, 250] * 5 + [2500]
DEADLINE_MICROSECONDS = 5_000_000  # the check is of answers, so a slow host mustn't fail it
CLIENTS, PAUSE_SECONDS = 4, 0.05  # up to 80 queries a second


def infer(address: str, query: Tensors, shopper: int, binary: bool) -> tuple[str, dict[str, object]]:
    """Asks a model server or the cluster: only the address differs. Returns the version and its outputs."""
    parameters = {"binary_data_output": binary, "timeout": DEADLINE_MICROSECONDS, "shopper": shopper}
    request = encode({"parameters": parameters}, "inputs", query, binary)
    message, outputs = decode(*call(address, f"{PATH}/infer", *request), "outputs")
    return message["model_version"], {name: (a.dtype, a.shape, a.tobytes()) for name, a in outputs.items()}


def metadata(address: str) -> Message:
    message: Message = json.loads(call(address, PATH, None, {})[0])
    return message


def make_query(random: np.random.Generator, products: int) -> Tensors:
    return {
        "dense": random.normal(size=(products, model.DENSE)).astype(np.float32),
        "sparse": random.integers(model.TABLE_ROWS, size=(products, model.TABLES)),
        "category": random.choice([*model.CATEGORIES, "", "other"], products),
        "user": random.normal(scale=0.3, size=(1, model.WIDTH)).astype(np.float32),
    }


class Demo(Runner):
    """Checks the cluster's answers against those of each version's own server."""

    def __init__(self, larkspur: Path) -> None:
        super().__init__(larkspur)
        random = np.random.default_rng(3)
        self.queries = [make_query(random, size) for size in SIZES]
        self.expected: dict[str, list[dict[str, object]]] = {}
        self.gateways: list[str] = []
        self.shoppers = itertools.count(1)
        self.checked: list[int] = []  # the products in each query

    def check(self, _: int = 0) -> str:
        """Sends a new shopper's query, and returns the version that answered, or nothing after a refusal."""
        shopper = next(self.shoppers)
        i, gateway = shopper % len(SIZES), self.gateways[shopper % len(self.gateways)]
        try:
            version, outputs = infer(gateway, self.queries[i], shopper, binary=shopper % 3 > 0)
        except RefusedError as refusal:
            if self.checked:  # or else the first machine is still booting
                print(refusal)
            return ""
        finally:
            time.sleep(PAUSE_SECONDS)
        if outputs != self.expected[version][i]:
            fail(f"query {i} got other outputs than version {version}'s own server gives")
        self.checked.append(SIZES[i])
        return version

    def round(self, queries: int) -> Counter[str]:
        with ThreadPoolExecutor(CLIENTS) as clients:
            return Counter(clients.map(self.check, range(queries)))

    def settle(self, version: str) -> None:
        """Waits until that version answers each of the queries."""
        give_up = time.monotonic() + PATIENCE_SECONDS
        while (answers := self.round(len(SIZES))).keys() != {version}:
            if time.monotonic() > give_up:
                sys.exit(f"version {version} should answer every query, and the answers are {answers}")

    def change(self, version: str, *arguments: str) -> None:
        """Runs a command under traffic, after which that version must answer every query."""
        with ThreadPoolExecutor(1) as operator:
            command, answers = operator.submit(self.run, *arguments, "--wait"), Counter[str]()
            while not command.done():
                answers += self.round(len(SIZES))
            command.result()
        print("answers meanwhile, by version:", {name or "refused": n for name, n in sorted(answers.items())})
        self.settle(version)


def serve(demo: Demo) -> None:
    # A worker's probe knows no category's name, so it can't see that each product has its own.
    settings = "--settings=repeat=user&per_row=dense,sparse,category,click,purchase"
    start = [sys.executable, str(HERE / "server.py"), "dlrm-{version}.onnx", "--port=0", settings]
    urls = {}
    for version in VERSIONS:
        model.write(demo.folder / f"dlrm-{version}.onnx", int(version))
        urls[version] = demo.announce(*(word.replace("{version}", version) for word in start))
        direct = urlsplit(urls[version]).netloc
        demo.expected[version] = [infer(direct, query, 0, binary=True)[1] for query in demo.queries]

    quickly = ["--slots=1", "--largest=1000", "--repeats=10", "--soak=0"]
    profile = demo.run("profile", urls["1"], "--type=cpu", "--usd-per-hour=0.05", *quickly)
    catalog = f"model: dlrm\nversion: '1'\n{profile}    boot: 2s\n    start: {json.dumps(start)}\n"
    (demo.folder / "catalog.yaml").write_text(catalog)
    (demo.folder / "scenario.yaml").write_text(read_settings(HERE / "scenario.yaml"))
    print(catalog, demo.run("plan", "scenario.yaml"), sep="\n")

    cluster = json.loads(demo.announce(demo.larkspur, "up", "scenario.yaml", "--json"))
    demo.gateways = [dispatcher["http"] for dispatcher in cluster["dispatchers"]]
    demo.settle("1")
    if (own := metadata(urlsplit(urls["1"]).netloc)) != (served := metadata(demo.gateways[0])):
        sys.exit(f"the server's metadata is {own}, and the cluster's {served}")

    operator = [f"--credentials={cluster['credentials']}", "--admin=" + ",".join(cluster["controllers"])]
    demo.change("2", "rollout", "dlrm/2", "--canary=20", "--bake=3s", *operator)
    print(demo.run("models", *operator))
    demo.change("1", "rollback", "dlrm", *operator)
    total = f"{sum(demo.checked):,} products in {len(demo.checked):,} queries"
    print(f"For all {total}, both outputs equal those of the version's own server, in every bit.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path, help="the path of the binary")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that the children are stopped too
    with Demo(parser.parse_args().larkspur) as demo:
        serve(demo)


if __name__ == "__main__":
    main()
