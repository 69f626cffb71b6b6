"""Takes a LightGBM ranker through profile, plan and serving, and checks the scores against LightGBM's own."""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import lightgbm
import numpy as np
import numpy.typing as npt
from runner import SLOW_HOST, read_settings

from train import train

HERE = Path(__file__).parent
POLICY = "--policy=pack"  # the baselines don't split a query
DEADLINE_MICROSECONDS = 5_000_000  # the check is of scores, so a slow host mustn't fail it

type Rows = npt.NDArray[np.float64]


@contextmanager
def background(*command: str | Path) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def first_line(process: subprocess.Popen[str]) -> str:
    line: str = process.stdout.readline() if process.stdout else ""
    if not line:
        sys.exit(f"{process.args!r} did not start")
    return line.strip()


def run(*command: str | Path) -> str:
    print("$", *command, flush=True)
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def ask(address: str, rows: Rows) -> Rows:
    inputs = [
        {"name": "shopper", "datatype": "UINT64", "shape": [1], "data": [7]},
        {"name": "products", "datatype": "UINT64", "shape": [len(rows)], "data": list(range(len(rows)))},
        {"name": "features", "datatype": "FP64", "shape": rows.shape, "data": rows.ravel().tolist()},
    ]
    body = json.dumps({"inputs": inputs, "parameters": {"timeout": DEADLINE_MICROSECONDS}}).encode()
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{address}/v2/models/ranker/infer", body, timeout=30) as response:
        return np.array(json.load(response)["outputs"][0]["data"], np.float64)


def insist(address: str, rows: Rows) -> Rows:
    """Asks again after a refusal, which a cluster gives until its workers have settled, or when it is overloaded."""
    give_up = time.monotonic() + (300 if SLOW_HOST else 30)
    while True:
        try:
            return ask(address, rows)
        except urllib.error.HTTPError as refusal:
            cause = f"{refusal.code} {refusal.read().decode().strip()}"
            if refusal.code not in (429, 503, 504) or time.monotonic() > give_up:
                sys.exit(f"the cluster answered {cause}")
            print("asking again after", cause)
            time.sleep(0.5)


def serve(larkspur: str, model: Path, folder: Path, queries: Sequence[Rows]) -> list[Rows]:
    """Returns the cluster's scores for each query."""
    catalog, scenario = folder / "catalog.yaml", folder / "scenario.yaml"
    scenario.write_text(read_settings(HERE / "scenario.yaml"))
    with ExitStack() as started:

        def start_server() -> str:
            server = background(sys.executable, HERE / "server.py", model, "--port=0", "--per-row")
            return first_line(started.enter_context(server))

        urls = [start_server()]
        options = ["--type=cpu", "--usd-per-hour=0.05", "--slots=1", "--largest=1000", "--repeats=10", "--soak=3s"]
        catalog.write_text(run(larkspur, "profile", urls[0], *options))
        print(catalog.read_text())

        print(run(larkspur, "plan", scenario, POLICY))
        machines = json.loads(run(larkspur, "plan", scenario, POLICY, "--json"))["pool"]["cpu"]
        urls += [start_server() for _ in range(machines - 1)]

        cluster = json.loads(
            first_line(started.enter_context(background(larkspur, "up", scenario, POLICY, "--no-cloud", "--json")))
        )
        dispatchers = cluster["dispatchers"]
        for seat, url in enumerate(urls):
            where = [f"--dispatchers={dispatchers[0]['addr']}", f"--credentials={cluster['credentials']}"]
            started.enter_context(
                background(larkspur, "worker", f"--model={url}", f"--catalog={catalog}", f"--seat={seat}", *where)
            )
        insist(dispatchers[0]["http"], queries[0])
        with ThreadPoolExecutor(8) as clients:
            addresses = [dispatchers[i % len(dispatchers)]["http"] for i in range(len(queries))]
            return list(clients.map(insist, addresses, queries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", help="the path of the binary")
    larkspur = parser.parse_args().larkspur
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that the children are stopped too
    with tempfile.TemporaryDirectory() as folder:
        model = Path(folder) / "model.txt"
        train(model)
        booster, random = lightgbm.Booster(model_file=model), np.random.default_rng(2)
        # Small queries sent together are merged, and one of 2,500 products is split, as no call takes over 1,000.
        sizes = [1, 20, 20, 20, 200, 200, 800, 2500] * 20
        queries = [random.normal(size=(size, booster.num_feature())) for size in sizes]
        for rows, scores in zip(queries, serve(larkspur, model, Path(folder), queries), strict=True):
            np.testing.assert_array_equal(scores, np.asarray(booster.predict(rows, num_threads=1)))
    print(f"All {sum(sizes):,} scores in {len(sizes)} queries equal LightGBM's own, in every bit.")


if __name__ == "__main__":
    main()
