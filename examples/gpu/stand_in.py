"""Stands in for an accelerator where there is none, and prints its URL.

It runs no model. Each of its two instances sleeps for the invented curve of catalogs/fast.yaml, so a queue of real
batches builds up behind it as behind a GPU. A product's score is the low bits of its ID.
"""

import threading
import time

import numpy as np

from protocol import Message, Tensors
from serving import Model, serve

CALL_SECONDS, PRODUCT_SECONDS, INSTANCES = 0.6e-3, 3e-3 / 16384, 2


class StandIn(Model):
    def __init__(self) -> None:
        metadata: Message = {"name": "stand-in", "versions": ["1"], "platform": "none"}
        metadata["inputs"] = [{"name": "products", "datatype": "INT64", "shape": [-1]}]
        metadata["outputs"] = [{"name": "scores", "datatype": "FP32", "shape": [-1]}]
        super().__init__({"name": "stand-in"}, metadata)
        self.instances = threading.Semaphore(INSTANCES)

    def score(self, inputs: Tensors, outputs: list[str]) -> Tensors:
        products = inputs["products"]
        with self.instances:
            time.sleep(CALL_SECONDS + PRODUCT_SECONDS * len(products))
        return {"scores": (products & 0xFFFF).astype(np.float32)}


if __name__ == "__main__":
    serve(StandIn(), 0, "per_row=*")
