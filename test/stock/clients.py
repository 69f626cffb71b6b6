"""Each stock client, behind one function signature."""

import base64
import json
import queue
import subprocess
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from types import ModuleType
from typing import Any

import numpy as np
import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http
from tritonclient.utils import InferenceServerException

MODEL = "ranker"
SERVICE = "inference.GRPCInferenceService"


@dataclass
class Query:
    id: str
    shopper: int
    products: list[int]
    timeout_us: int = 5_000_000
    sent_at_us: int | None = None

    @property
    def date(self) -> dict[str, int]:
        """Its parameters, but for the deadline."""
        return {} if self.sent_at_us is None else {"sent_at": self.sent_at_us}


class RefusedError(Exception):
    """The status as the client spells it, then the server's text."""


Client = Callable[[dict[str, str], Query], list[float]]


def triton_inputs(module: ModuleType, query: Query, **encoding: bool) -> list[Any]:
    inputs = []
    for name, values in (("shopper", [query.shopper]), ("products", query.products)):
        inputs.append(module.InferInput(name, [len(values)], "UINT64"))
        inputs[-1].set_data_from_numpy(np.array(values, dtype=np.uint64), **encoding)
    return inputs


def triton_infer(module: ModuleType, address: str, query: Query, inputs: list[Any], **options: object) -> list[float]:
    with module.InferenceServerClient(address) as client:
        try:
            result = client.infer(
                MODEL, inputs, request_id=query.id, timeout=query.timeout_us, parameters=query.date, **options
            )
        except InferenceServerException as error:
            raise RefusedError(f"{error.status()} {error.message()}") from error
        return list(result.as_numpy("scores").tolist())


def triton_binary(dispatcher: dict[str, str], query: Query) -> list[float]:
    return triton_infer(triton_http, dispatcher["http"], query, triton_inputs(triton_http, query))


def triton_json(dispatcher: dict[str, str], query: Query) -> list[float]:
    inputs = triton_inputs(triton_http, query, binary_data=False)
    outputs = [triton_http.InferRequestedOutput("scores", binary_data=False)]
    return triton_infer(
        triton_http, dispatcher["http"], query, inputs, outputs=outputs, request_compression_algorithm="deflate"
    )


def triton_unary(dispatcher: dict[str, str], query: Query) -> list[float]:
    return triton_infer(triton_grpc, dispatcher["grpc"], query, triton_inputs(triton_grpc, query))


def triton_stream(dispatcher: dict[str, str], query: Query) -> list[float]:
    ended: queue.Queue[tuple[Any, Any]] = queue.Queue()
    with triton_grpc.InferenceServerClient(dispatcher["grpc"]) as client:
        client.start_stream(lambda result, error: ended.put((result, error)))
        inputs = triton_inputs(triton_grpc, query)
        with suppress(InferenceServerException):  # the stream has failed already, and the callback gets the cause
            client.async_stream_infer(
                MODEL, inputs, request_id=query.id, timeout=query.timeout_us, parameters=query.date
            )
        result, error = ended.get(timeout=30)
    if error:
        raise RefusedError(error.message())
    return list(result.as_numpy("scores").tolist())


def run(command: list[str], body: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, input=json.dumps(body), capture_output=True, text=True, timeout=30)


def plain_inputs(query: Query, data: Callable[[list[int]], dict[str, object]]) -> list[dict[str, object]]:
    tensors = (("shopper", [query.shopper]), ("products", query.products))
    return [{"name": name, "datatype": "UINT64", "shape": [len(values)], **data(values)} for name, values in tensors]


def curl(dispatcher: dict[str, str], query: Query) -> list[float]:
    inputs = plain_inputs(query, lambda values: {"data": values})
    body = {"id": query.id, "parameters": {"timeout": query.timeout_us} | query.date, "inputs": inputs}
    url = f"http://{dispatcher['http']}/v2/models/{MODEL}/infer"
    output = run(["curl", "--silent", "--write-out", "%{http_code}", "--data", "@-", url], body).stdout
    response, status = json.loads(output[:-3]), output[-3:]
    if status != "200":
        raise RefusedError(f"{status} {response['error']}")
    return list(response["outputs"][0]["data"])


def grpcurl(dispatcher: dict[str, str], query: Query) -> list[float]:
    inputs = plain_inputs(query, lambda values: {"contents": {"uint64_contents": values}})
    parameters = {name: {"int64_param": n} for name, n in ({"timeout": query.timeout_us} | query.date).items()}
    body = {"model_name": MODEL, "id": query.id, "parameters": parameters, "inputs": inputs}
    done = run(["grpcurl", "-plaintext", "-d", "@", dispatcher["grpc"], f"{SERVICE}/ModelInfer"], body)
    if done.returncode:
        raise RefusedError(done.stderr)
    return list(np.frombuffer(base64.b64decode(json.loads(done.stdout)["rawOutputContents"][0]), "<f4").tolist())


HTTP = {"overloaded": "429", "deadline exceeded": "504", "duplicate ID": "409", "invalid": "400", "unavailable": "503"}
TRITON_GRPC = {
    "overloaded": "RESOURCE_EXHAUSTED",
    "deadline exceeded": "DEADLINE_EXCEEDED",
    "duplicate ID": "ALREADY_EXISTS",
    "invalid": "INVALID_ARGUMENT",
    "unavailable": "UNAVAILABLE",
}
GRPCURL = {failure: code.title().replace("_", "") for failure, code in TRITON_GRPC.items()}

# Each client, and the status that it shows for each failure. A stream has only the text.
CLIENTS: dict[Client, dict[str, str]] = {
    triton_binary: HTTP,
    triton_json: HTTP,
    triton_unary: TRITON_GRPC,
    triton_stream: dict.fromkeys(HTTP, ""),
    curl: HTTP,
    grpcurl: GRPCURL,
}
