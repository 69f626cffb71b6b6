"""The example's twenty LightGBM rankers, which differ in their inputs, their size and their share of the load."""

from dataclasses import dataclass
from pathlib import Path

import lightgbm
import numpy as np

SHOPPERS, PRODUCTS = 40, 25  # in the training data


@dataclass(frozen=True)
class Model:
    name: str
    features: int
    trees: int
    share: float

    def train(self, folder: Path, version: str) -> lightgbm.Booster:
        """Writes one version where the catalog's start command looks for it, and reads it back."""
        random = np.random.default_rng(list(f"{self.name}/{version}".encode()))
        rows = random.normal(size=(SHOPPERS * PRODUCTS, self.features))
        appeal = rows @ random.normal(size=self.features) + random.normal(size=len(rows))
        grades = np.digitize(appeal, np.quantile(appeal, [0.5, 0.75, 0.9, 0.97]))
        data = lightgbm.Dataset(rows, grades, group=[PRODUCTS] * SHOPPERS)
        settings = {"objective": "lambdarank", "max_bin": 31, "num_threads": 1, "seed": 1, "verbosity": -1}
        path = folder / f"{self.name}-{version}.txt"
        lightgbm.train(settings, data, num_boost_round=self.trees).save_model(path)
        return lightgbm.Booster(model_file=path)


MODELS = [Model(f"shelf{i:02}", (16, 8, 32)[i % 3], (100, 25, 50, 200)[i % 4], 1 / (1 + i)) for i in range(20)]
