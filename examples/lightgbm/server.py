"""Serves one LightGBM model over the Open Inference Protocol, on loopback, and prints the model's URL."""

import argparse
import hashlib
import json
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import quote

import lightgbm
import numpy as np

from train import AFFINITY, Rows, with_affinity

JSON_LENGTH = "Inference-Header-Content-Length"  # raw tensors follow the JSON
MAX_BODY = 64 << 20


def tensors(body: bytes, split: int) -> dict[str, Rows]:
    """Reads a request's inputs. Its JSON ends at split, and any raw tensors follow in order."""
    found, at = {}, split
    for tensor in json.loads(body[:split])["inputs"]:
        if tensor["datatype"] != "FP64":
            raise ValueError(f"{tensor['name']} must be FP64")
        if "data" in tensor:
            values = np.array(tensor["data"], np.float64)
        else:
            size = tensor["parameters"]["binary_data_size"]
            values, at = np.frombuffer(body[at : at + size], "<f8"), at + size
        found[tensor["name"]] = values.reshape(tensor["shape"])
    return found


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # keeps connections open
    disable_nagle_algorithm = True  # or most clients' answers wait 40 ms for an acknowledgement
    booster: lightgbm.Booster
    inputs: list[str]
    width: int  # of each input's rows
    name: str
    version: str
    route: str  # the model's path

    def do_GET(self) -> None:
        if self.path == "/v2":
            self.answer({"name": "lightgbm", "version": lightgbm.__version__, "extensions": ["binary_tensor_data"]})
        elif self.path == self.route:
            inputs = [{"name": name, "datatype": "FP64", "shape": [-1, self.width]} for name in self.inputs]
            outputs = [{"name": "scores", "datatype": "FP64", "shape": [-1]}]
            model = {"name": self.name, "versions": [self.version], "platform": "lightgbm"}
            self.answer({**model, "inputs": inputs, "outputs": outputs})
        elif self.path in (f"{self.route}/ready", "/v2/health/ready", "/v2/health/live"):
            self.answer({})
        else:
            self.refuse(HTTPStatus.NOT_FOUND, "no such path")

    def do_POST(self) -> None:
        if self.path != f"{self.route}/infer":
            self.refuse(HTTPStatus.NOT_FOUND, "no such path")
            return
        try:
            self.infer()
        except (ValueError, LookupError, TypeError) as error:
            self.refuse(HTTPStatus.BAD_REQUEST, repr(error))

    def infer(self) -> None:
        length = int(self.headers["Content-Length"])
        if not 0 < length <= MAX_BODY:
            raise ValueError(f"the body must have 1 to {MAX_BODY} bytes")
        body = self.rfile.read(length)
        split = int(self.headers.get(JSON_LENGTH, length))
        given = tensors(body, split)
        if any(given[name].shape[1:] != (self.width,) for name in self.inputs):
            raise ValueError(f"{' and '.join(self.inputs)} must have the shape [-1, {self.width}]")
        rows = with_affinity(given["features"], given["history"]) if "history" in self.inputs else given["features"]
        scores = np.asarray(self.booster.predict(rows, num_threads=1), "<f8")
        binary = split < length
        data = {"parameters": {"binary_data_size": scores.nbytes}} if binary else {"data": scores.tolist()}
        output = {"name": "scores", "datatype": "FP64", "shape": [len(scores)], **data}
        message = {"model_name": self.name, "model_version": self.version, "outputs": [output]}
        self.answer(message, scores.tobytes() if binary else b"")

    def refuse(self, status: HTTPStatus, cause: str) -> None:
        self.close_connection = True  # the body may be unread
        self.answer({"error": cause}, status=status)

    def answer(self, message: dict[str, Any], raw: bytes = b"", status: HTTPStatus = HTTPStatus.OK) -> None:
        text = json.dumps(message).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "application/octet-stream" if raw else "application/json")
        self.send_header("Content-Length", str(len(text) + len(raw)))
        if raw:
            self.send_header(JSON_LENGTH, str(len(text)))
        self.end_headers()
        self.wfile.write(text + raw)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a LightGBM model file")
    parser.add_argument("--port", type=int, default=8000, help="0 picks a free one")
    parser.add_argument("--name", default="ranker")
    parser.add_argument("--version", help="by default, a hash of the file")
    parser.add_argument("--per-row", action="store_true", help="declare that each row is scored by itself, as trees do")
    parser.add_argument("--sample", type=Path, help="a usual request, as train.py writes it, for larkspur to time")
    args = parser.parse_args()
    Handler.booster = lightgbm.Booster(model_file=args.model)
    personal = AFFINITY in Handler.booster.feature_name()
    Handler.inputs = ["features", "history"] if personal else ["features"]
    Handler.width = Handler.booster.num_feature() - personal
    Handler.name, Handler.route = args.name, f"/v2/models/{args.name}"
    # Named after its file, a retrained model can't pass for the old one.
    Handler.version = args.version or hashlib.sha256(args.model.read_bytes()).hexdigest()[:12]
    with ThreadingHTTPServer(("127.0.0.1", args.port), Handler) as server:
        # per_row lets queries be merged and split, which gives wrong scores if the model compares rows.
        settings = ["per_row=*"] if args.per_row else []
        if args.per_row and personal:
            settings.append("per_query=history")
        if args.sample:
            settings.append(f"sample_file={quote(str(args.sample.absolute()))}")
        print(f"http://127.0.0.1:{server.server_port}{Handler.route}?{'&'.join(settings)}".rstrip("?"), flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
