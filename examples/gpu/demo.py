"""Profiles DCN-v2 and a sequence model, serves each, and checks every answer against a direct call to its server."""

import argparse
import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from calling import RefusedError, call
from protocol import Array, Tensors, decode, encode
from runner import PATIENCE_SECONDS, Runner

SERVER = Path(__file__).parent.resolve() / "server.py"
# Small queries that come together are merged, and one of 2,500 products is split where no batch takes over 1,000.
SIZES = [1, 2, 15, 15, 15, 15, 250, 250] * 10 + [2500]
DEADLINE_MICROSECONDS = 5_000_000  # the check is of answers, so a slow host mustn't fail it
CLIENTS = 8
# A row's last bits depend on its batch's size. A GPU computes in FP16, and two products' scores are about 0.1 apart.
TOLERANCE = {"small": 1e-5, "full": 2e-3}
SETTINGS = """name: gpu
catalog: catalog.yaml
budget_usd_per_hour: 100
pool: {machine: 1}
dispatchers: 1
classes: [{name: ranking, share: 1, deadline: 5s, sizes: [[15, 6], [250, 2]]}]
"""


def infer(address: str, model: str, query: Tensors) -> Array:
    parameters = {"binary_data_output": True, "timeout": DEADLINE_MICROSECONDS}
    request = encode({"parameters": parameters}, "inputs", query, binary=True)
    return decode(*call(address, f"/v2/models/{model}/infer", *request), "outputs")[1]["scores"]


def make_query(random: np.random.Generator, products: int, widths: dict[str, int]) -> Tensors:
    """Returns a ranking query, which has its shopper and its history once."""
    query: Tensors = {
        "shopper": random.integers(1 << 40, size=1),
        "products": random.integers(1 << 40, size=products),
        "features": random.normal(size=(products, widths["features"])).astype(np.float32),
    }
    if "request_bytes" in widths:
        query["request_bytes"] = random.integers(256, size=(1, widths["request_bytes"]), dtype=np.uint8)
    return query


def for_the_server(query: Tensors) -> Tensors:
    """Returns the model's own inputs for one ranking query, as a worker makes them."""
    products = len(query["products"])
    index = {"request_index": np.zeros(products, np.int32)} if "request_bytes" in query else {}
    return {**query, "shopper": query["shopper"].repeat(products), **index}


def check_answers(runner: Runner, model: str, url: str, catalog: str, tolerance: float) -> None:
    """Starts a cluster on a running server, and sends it queries side by side, each with a history of its own."""
    direct, random = urlsplit(url).netloc, np.random.default_rng(1)
    widths = {t["name"]: t["shape"][-1] for t in json.loads(call(direct, f"/v2/models/{model}", None, {})[0])["inputs"]}
    queries = [make_query(random, size, widths) for size in SIZES]
    expected = [infer(direct, model, for_the_server(query)) for query in queries]

    (runner.folder / "catalog.yaml").write_text(f"model: {model}\nversion: '1'\n{catalog}")
    (runner.folder / "settings.yaml").write_text(SETTINGS)
    cluster = json.loads(runner.announce(runner.larkspur, "up", "settings.yaml", "--no-cloud", "--json"))
    dispatcher = cluster["dispatchers"][0]
    where = [f"--dispatchers={dispatcher['addr']}", f"--credentials={cluster['credentials']}"]
    runner.start(runner.larkspur, "worker", f"--model={url}", "--catalog=catalog.yaml", *where)
    give_up = time.monotonic() + PATIENCE_SECONDS

    def ask(query: Tensors) -> Array:
        while True:
            try:
                return infer(dispatcher["http"], "ranker", query)
            except RefusedError:  # the worker is still joining
                if time.monotonic() > give_up:
                    raise
                time.sleep(0.2)

    with ThreadPoolExecutor(CLIENTS) as clients:
        answers = np.concatenate(list(clients.map(ask, queries)))
    worst = np.abs(answers - np.concatenate(expected)).max()
    print(
        f"{model}: {len(answers):,} scores are within {worst:.1e} of direct calls'; they spread by {answers.std():.2f}"
    )
    if not worst <= tolerance < answers.std() / 10:
        sys.exit(f"they must be within {tolerance}, and spread by ten times that")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path, help="the path of the binary")
    parser.add_argument("--size", choices=TOLERANCE, default="small", help="full needs a GPU")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that the children are stopped too
    for model in ("dcn", "sequence"):
        with Runner(args.larkspur) as runner:
            url = runner.announce(sys.executable, SERVER, model, f"--size={args.size}", "--port=0")
            quickly = ["--slots=1", "--largest=1000", "--repeats=5", "--duty=1", "--soak=0"]
            catalog = runner.run("profile", url, "--type=machine", "--usd-per-hour=1", *quickly)
            print(catalog)
            if "whole: true" in catalog or ("request_bytes: 0" in catalog) != (model == "dcn"):
                sys.exit("its queries should be merged, and only a history should count as request bytes")
            check_answers(runner, model, url, catalog, TOLERANCE[args.size])


if __name__ == "__main__":
    main()
