"""The HTTP side of a server for one model of the Open Inference Protocol, on loopback."""

import json
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from protocol import JSON_LENGTH, Message, Tensors, decode, encode

MAX_BODY = 64 << 20


class Model:
    """A subclass gives `score`. The metadata has the model's name, one version, its inputs and its outputs."""

    def __init__(self, server: Message, metadata: Message) -> None:
        self.name, self.version = metadata["name"], metadata["versions"][0]
        self.path = f"/v2/models/{self.name}"
        self.pages: dict[str, Message] = {
            "/v2": {**server, "extensions": ["binary_tensor_data"]},
            self.path: metadata,
            **{page: {} for page in (f"{self.path}/ready", "/v2/health/ready", "/v2/health/live")},
        }

    def score(self, inputs: Tensors, outputs: list[str]) -> Tensors:
        raise NotImplementedError

    def infer(self, body: bytes, json_length: str | None) -> tuple[bytes, dict[str, str]]:
        request, inputs = decode(body, json_length, "inputs")
        names = [output["name"] for output in request.get("outputs") or self.pages[self.path]["outputs"]]
        binary = request.get("parameters", {}).get("binary_data_output", False)
        about = {"model_name": self.name, "model_version": self.version}
        return encode(about, "outputs", self.score(inputs, names), binary)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # keeps connections open
    disable_nagle_algorithm = True  # or each answer waits 40 ms for an acknowledgement
    model: Model

    def do_GET(self) -> None:
        if self.path in self.model.pages:
            self.send(HTTPStatus.OK, json.dumps(self.model.pages[self.path]).encode(), {})
        else:
            self.fail(HTTPStatus.NOT_FOUND, "no such path")

    def do_POST(self) -> None:
        length = self.headers.get("Content-Length", "")
        if self.path != f"{self.model.path}/infer":
            self.fail(HTTPStatus.NOT_FOUND, "no such path")
        elif not length.isdecimal() or int(length) > MAX_BODY:
            self.fail(HTTPStatus.BAD_REQUEST, f"the body needs a Content-Length of at most {MAX_BODY}")
        else:
            try:
                body, headers = self.model.infer(self.rfile.read(int(length)), self.headers[JSON_LENGTH])
            except Exception as error:  # a runtime's errors share no other base class
                self.fail(HTTPStatus.BAD_REQUEST, str(error))
            else:
                self.send(HTTPStatus.OK, body, headers)

    def fail(self, status: HTTPStatus, cause: str) -> None:
        self.send(status, json.dumps({"error": cause}).encode(), {"Connection": "close"})  # the body may be unread

    def send(self, status: HTTPStatus, body: bytes, headers: dict[str, str]) -> None:
        self.send_response_only(status)
        content = "application/octet-stream" if JSON_LENGTH in headers else "application/json"
        for name, value in {**headers, "Content-Type": content, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


class Server(ThreadingHTTPServer):
    request_queue_size = 128  # a worker opens a connection for each of its slots at once


def serve(model: Model, port: int, settings: str) -> None:
    """Prints the model's URL, with larkspur's settings at its end, and serves for ever."""
    Handler.model = model
    with Server(("127.0.0.1", port), Handler) as server:
        print(f"http://127.0.0.1:{server.server_port}{model.path}?{settings}".rstrip("?"), flush=True)
        server.serve_forever()
