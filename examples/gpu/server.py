"""Serves one of models.py's rankers with PyTorch, on a GPU if there is one, and prints the model's URL.

It has no batcher: each call is one run of the model, since larkspur makes the batches.
"""

import argparse
import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch
from torch import Tensor

from models import FEATURES, SHAPES, Dcn, History, Shape
from protocol import Array, Message, Tensors
from serving import Model, serve

ID_BYTES = 4  # in a history
WARM_PRODUCTS, WARM_QUERIES = 128_000, 1024


def spec(name: str, datatype: str, *shape: int) -> Message:
    return {"name": name, "datatype": datatype, "shape": [-1, *shape]}


class Ranker(Model):
    """Runs up to `instances` calls side by side, each on a thread and a CUDA stream of its own."""

    def __init__(self, name: str, shape: Shape, device: torch.device, instances: int) -> None:
        inputs = [spec("shopper", "INT64"), spec("products", "INT64"), spec("features", "FP32", FEATURES)]
        if name == "sequence":
            # The history is a query's request bytes. With request_index, queries share a call, and each sends it once.
            inputs += [spec("request_bytes", "UINT8", ID_BYTES * shape.history), spec("request_index", "INT32")]
        metadata: Message = {"name": name, "versions": ["1"], "platform": "pytorch"}
        metadata |= {"inputs": inputs, "outputs": [spec("scores", "FP32")]}
        super().__init__({"name": "pytorch", "version": torch.__version__}, metadata)
        self.device, on_gpu = device, device.type == "cuda"
        torch.manual_seed(1)  # every server has the same weights
        with device:
            dtype = torch.float16 if on_gpu else torch.float32
            self.dcn = Dcn(shape).to(dtype)
            self.history = History(shape).to(dtype) if name == "sequence" else None
        self.threads = ThreadPoolExecutor(instances, initializer=self.start_instance)
        if on_gpu:
            torch.cuda.synchronize()
            self.warm_up(shape, instances)

    def start_instance(self) -> None:
        torch.set_num_threads(1)
        if self.device.type == "cuda":
            torch.cuda.set_stream(torch.cuda.Stream())  # type: ignore[no-untyped-call]

    def warm_up(self, shape: Shape, instances: int) -> None:
        """Has every instance take its memory and load its kernels, which would stall its first batch of each size."""
        products = WARM_PRODUCTS
        while products:
            ids, queries = np.zeros(products, np.int64), max(1, products * WARM_QUERIES // WARM_PRODUCTS)
            inputs = {"shopper": ids, "products": ids, "features": np.zeros((products, FEATURES), np.float32)}
            inputs["request_bytes"] = np.zeros((queries, ID_BYTES * shape.history), np.uint8)
            inputs["request_index"] = ids
            list(self.threads.map(self.run, [inputs] * 2 * instances))
            products = products * 9 // 10

    def score(self, inputs: Tensors, outputs: list[str]) -> Tensors:
        if self.history:  # a bad index would fail an assert on the GPU, and every later call with it
            index = inputs["request_index"]
            if index.min() < 0 or index.max() >= len(inputs["request_bytes"]):
                raise ValueError("request_index names no entry of request_bytes")
        return {"scores": self.threads.submit(self.run, inputs).result()}

    def run(self, inputs: Tensors) -> Array:
        def send(array: Array) -> Tensor:
            aligned = np.require(array, requirements="A")  # a body's tensors follow JSON of any length
            return torch.from_numpy(aligned).to(self.device, non_blocking=True)

        with torch.inference_mode():
            rows = [send(inputs[name]) for name in ("shopper", "products", "features")]
            if self.history:
                index = send(inputs["request_index"])
                rows.append(self.history(send(inputs["request_bytes"].view("<i4")))[index])
            scores: Array = self.dcn(*rows).cpu().numpy()
        return scores


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=["dcn", "sequence"])
    parser.add_argument("--size", choices=SHAPES, default="full")
    parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
    parser.add_argument("--instances", type=int, help="calls that run side by side: 2 on a GPU, and 1 on a CPU")
    parser.add_argument("--port", type=int, default=8000, help="0 picks a free one")
    args = parser.parse_args()
    warnings.filterwarnings("ignore", "The given NumPy array is not writable")  # no input is written to
    torch.backends.cuda.enable_cudnn_sdp(False)  # it would plan anew for each number of queries
    device = torch.device(args.device)
    instances = args.instances or (2 if device.type == "cuda" else 1)
    serve(Ranker(args.model, SHAPES[args.size], device, instances), args.port, "per_row=*")


if __name__ == "__main__":
    main()
