"""Trains a small LightGBM ranker on synthetic shoppers: python train.py MODEL_FILE [SEED]"""

import sys
from pathlib import Path

import lightgbm
import numpy as np

FEATURES, QUERIES, PRODUCTS = 16, 400, 25


def train(path: Path, seed: int = 1) -> None:
    random = np.random.default_rng(seed)
    rows = random.normal(size=(QUERIES * PRODUCTS, FEATURES))
    appeal = rows @ random.normal(size=FEATURES) + 2 * rows[:, 0] * rows[:, 1] + random.normal(size=len(rows))
    grades = np.digitize(appeal, np.quantile(appeal, [0.5, 0.75, 0.9, 0.97]))
    data = lightgbm.Dataset(rows, grades, group=[PRODUCTS] * QUERIES)
    settings = {"objective": "lambdarank", "num_threads": 1, "seed": 1, "verbosity": -1}
    lightgbm.train(settings, data, num_boost_round=200).save_model(path)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    train(Path(sys.argv[1]), *map(int, sys.argv[2:]))
