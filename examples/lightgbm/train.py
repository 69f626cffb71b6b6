"""Trains a small LightGBM ranker on synthetic shoppers.

It also writes a sample request, beside the model, as NAME-sample.json.
"""

import argparse
import json
from pathlib import Path

import lightgbm
import numpy as np
import numpy.typing as npt

FEATURES, QUERIES, PRODUCTS, SAMPLE_ROWS, VIEWS = 16, 400, 25, 500, 8
AFFINITY = "affinity"  # the last feature of a model that reads a history

Rows = npt.NDArray[np.float64]


def with_affinity(products: Rows, history: Rows) -> Rows:
    """Adds a column that says how alike each product is to those that the shopper has viewed."""
    taste = history.sum(axis=0) / max(len(history), 1)
    return np.column_stack([products, (products * taste).sum(axis=1)])


def train(path: Path, seed: int = 1, features: int = FEATURES, history: bool = False) -> None:
    random = np.random.default_rng(seed)
    rows = random.normal(size=(QUERIES * PRODUCTS, features))
    appeal = rows @ random.normal(size=features) + 2 * rows[:, 0] * rows[:, 1] + random.normal(size=len(rows))
    names = [f"Column_{i}" for i in range(features)]
    # Trees take 60% longer on real rows than on those that `larkspur profile` makes up, so it needs a sample.
    sample = {"features": rows[:SAMPLE_ROWS]}
    if history:
        views = random.normal(size=(QUERIES, VIEWS, features))
        rows = np.vstack([with_affinity(*query) for query in zip(np.split(rows, QUERIES), views, strict=True)])
        appeal += 2 * rows[:, -1]
        names.append(AFFINITY)
        sample["history"] = views[0]
    grades = np.digitize(appeal, np.quantile(appeal, [0.5, 0.75, 0.9, 0.97]))
    data = lightgbm.Dataset(rows, grades, group=[PRODUCTS] * QUERIES, feature_name=names)
    settings = {"objective": "lambdarank", "num_threads": 1, "seed": 1, "verbosity": -1}
    lightgbm.train(settings, data, num_boost_round=200).save_model(path)
    inputs = [{"name": n, "datatype": "FP64", "shape": t.shape, "data": t.ravel().tolist()} for n, t in sample.items()]
    path.with_name(f"{path.stem}-sample.json").write_text(json.dumps({"inputs": inputs}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="the file to write")
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("features", type=int, nargs="?", default=FEATURES)
    parser.add_argument("--history", action="store_true", help="also read the products that the shopper has viewed")
    args = parser.parse_args()
    train(args.model, args.seed, args.features, args.history)
