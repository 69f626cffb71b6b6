"""Serves one ONNX model over the Open Inference Protocol, on loopback, and prints the model's URL."""

import argparse
from pathlib import Path

import onnxruntime

from protocol import Message, Tensors
from serving import Model, serve

ONNX_TYPES = {"float": "FP32", "double": "FP64", "int32": "INT32", "int64": "INT64", "string": "BYTES"}


def describe(tensors: list[onnxruntime.NodeArg]) -> list[Message]:
    return [
        {
            "name": tensor.name,
            "datatype": ONNX_TYPES[tensor.type.removeprefix("tensor(").removesuffix(")")],
            "shape": [size if isinstance(size, int) else -1 for size in tensor.shape],
        }
        for tensor in tensors
    ]


class OnnxModel(Model):
    def __init__(self, path: Path) -> None:
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1  # a machine is one core, with one slot
        options.log_severity_level = 4  # the caller gets each error
        self.session = onnxruntime.InferenceSession(path, options)
        about = self.session.get_modelmeta()
        metadata = {"name": about.graph_name, "versions": [str(about.version)], "platform": "onnxruntime_onnx"}
        metadata |= {"inputs": describe(self.session.get_inputs()), "outputs": describe(self.session.get_outputs())}
        super().__init__({"name": "onnxruntime", "version": onnxruntime.__version__}, metadata)

    def score(self, inputs: Tensors, outputs: list[str]) -> Tensors:
        return dict(zip(outputs, self.session.run(outputs, inputs), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="an ONNX file, which holds the model's name and version")
    parser.add_argument("--port", type=int, default=8000, help="0 picks a free one")
    parser.add_argument("--settings", default="", help="for larkspur, to end the URL with: repeat=user, for one")
    args = parser.parse_args()
    serve(OnnxModel(args.model), args.port, args.settings)


if __name__ == "__main__":
    main()
