"""Serves twenty LightGBM models on three machines, renews one under load, and checks every answer."""

import argparse
import http.client
import json
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import lightgbm
import numpy as np
import numpy.typing as npt

from models import MODELS, Model
from runner import PATIENCE_SECONDS, SLOW_HOST, Runner, fail, read_settings

SERVER = Path(__file__).resolve().parent.parent / "lightgbm" / "server.py"
START = [sys.executable, str(SERVER), "{model}-{version}.txt", "--name={model}", "--version={version}", "--port=0"]
START += ["--per-row"]
# Two copies of each model, and two more for a rollout, need three such machines.
MACHINES, MACHINE_GB, MODEL_GB = 3, 2, 0.125
SIZES = [1, 20, 20, 20, 20, 200]
DEADLINE_MICROSECONDS = 5_000_000  # the check is of scores, so a slow host mustn't fail it
CLIENTS, PAUSE_SECONDS = 4, 0.04  # up to 100 queries a second

type Rows = npt.NDArray[np.float64]


class RefusedError(Exception):
    """The cluster has no machine for a query yet, or no time."""


def ask(address: str, model: str, shopper: int, rows: Rows) -> tuple[str, Rows]:
    """Sends a model its own tensor, and returns the version that answered and its scores."""
    tensor = {"name": "features", "datatype": "FP64", "shape": rows.shape, "data": rows.ravel().tolist()}
    body = json.dumps({"inputs": [tensor], "parameters": {"timeout": DEADLINE_MICROSECONDS, "shopper": shopper}})
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("POST", f"/v2/models/{model}/infer", body)
        response = connection.getresponse()
        answer = json.load(response)
    if response.status != 200:
        error = RefusedError if response.status in (404, 429, 503, 504) else RuntimeError
        raise error(f"{model} got {response.status} {answer}")
    return answer["model_version"], np.array(answer["outputs"][0]["data"], np.float64)


class Shop(Runner):
    """Trains the models, and checks the cluster's answers against them."""

    def __init__(self, larkspur: Path) -> None:
        super().__init__(larkspur)
        self.boosters: dict[str, lightgbm.Booster] = {}  # by NAME/VERSION
        self.versions: dict[Model, str] = {}  # the latest of each
        self.random = np.random.default_rng(1)
        self.gateway = ""
        self.checked: list[int] = []  # the products in each query

    def train(self, models: list[Model], version: str) -> None:
        """Trains a version of some models, and writes a shop.yaml that asks for it."""
        for model in models:
            self.boosters[f"{model.name}/{version}"] = model.train(self.folder, version)
            self.versions[model] = version
        common = f"memory_gb: {MODEL_GB}, canary: 0.5, bake: 2s"
        lines = [
            f"  - {{name: {model.name}, version: '{latest}', share: {model.share:.3}, {common}}}\n"
            for model, latest in self.versions.items()
        ]
        (self.folder / "shop.yaml").write_text(read_settings(Path(__file__).with_name("shop.yaml")) + "".join(lines))

    def check(self, model: Model) -> str:
        """Sends a new shopper's query, and returns the NAME/VERSION that answered, or "refused"."""
        time.sleep(PAUSE_SECONDS)
        rows = self.random.normal(size=(self.random.choice(SIZES), model.features))
        try:
            version, scores = ask(self.gateway, model.name, int(self.random.integers(1 << 40)), rows)
        except RefusedError as refusal:
            if len(self.boosters) > len(MODELS):  # or else the first versions are still loading
                print(refusal)
            return "refused"
        name = f"{model.name}/{version}"
        if not np.array_equal(scores, np.asarray(self.boosters[name].predict(rows, num_threads=1))):
            fail(f"{name} gave other scores than LightGBM's own")
        self.checked.append(len(rows))
        return name

    def settle(self) -> Counter[str]:
        """Sends each model its share of the load until only the latest versions answer. Returns all the answers."""
        load = [model for model in self.versions for _ in range(round(model.share / MODELS[-1].share))]
        latest = {f"{model.name}/{version}" for model, version in self.versions.items()}
        answers, give_up = Counter[str](), time.monotonic() + PATIENCE_SECONDS
        with ThreadPoolExecutor(CLIENTS) as clients:
            while time.monotonic() < give_up:
                recent = Counter(clients.map(self.check, load))
                answers += recent
                if recent.keys() == latest:
                    return answers
        sys.exit(f"the latest versions should answer every query, and the answers are {answers}")


def write_catalog(shop: Shop) -> None:
    """Profiles the first model. The machines measure how the others differ from it."""
    url = shop.announce(*(word.replace("{model}", MODELS[0].name).replace("{version}", "1") for word in START))
    profile = shop.run("profile", url, "--type=cpu", "--usd-per-hour=0.05", "--slots=1", "--repeats=5", "--soak=0")
    keys = {"boot": "1s", "max_count": MACHINES, "memory_gb": MACHINE_GB, "start": START}
    catalog = profile + "".join(f"    {key}: {json.dumps(value)}\n" for key, value in keys.items())
    (shop.folder / "catalog.yaml").write_text(catalog)
    print(catalog)


def serve(shop: Shop) -> None:
    shop.train(MODELS[:16], "1")
    write_catalog(shop)
    cluster = json.loads(shop.announce(shop.larkspur, "up", "shop.yaml", "--json"))
    shop.gateway = cluster["dispatchers"][0]["http"]
    operator = [f"--credentials={cluster['credentials']}", "--admin=" + ",".join(cluster["controllers"])]

    print("Adding the last four models.")
    shop.train(MODELS[16:], "1")
    print(shop.run("apply", "shop.yaml", *operator))
    shop.settle()

    print("Renewing the busiest model, under load.")
    shop.train(MODELS[:1], "2")
    with ThreadPoolExecutor(1) as background:
        traffic = background.submit(shop.settle)
        print(shop.run("apply", "shop.yaml", *operator))
    answers = traffic.result()
    print("Its answers meanwhile:", {name: n for name, n in answers.items() if name.startswith(MODELS[0].name)})
    # A renewal costs no query, but a host that stalls costs a few. The renewed model has over a quarter of them.
    if answers["refused"] > (answers.total() / 10 if SLOW_HOST else 0):
        sys.exit(f"{answers['refused']} of {answers.total()} queries were refused during the renewal")

    print(shop.run("models", *operator))
    total = f"{sum(shop.checked):,} scores in {len(shop.checked):,} queries"
    print(f"All {total} equal LightGBM's own for their model and version, in every bit.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path, help="the path of the binary")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # so that the children are stopped too
    with Shop(parser.parse_args().larkspur) as shop:
        serve(shop)


if __name__ == "__main__":
    main()
