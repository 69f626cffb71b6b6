"""tritonclient sees each model as its own server shows it, through every gateway and the proxy."""

import json
import queue
import time
from collections.abc import Iterator
from types import ModuleType
from typing import Any, ClassVar

import numpy as np
import tritonclient.grpc as triton_grpc
import tritonclient.http as triton_http
from tritonclient.utils import InferenceServerException, np_to_triton_dtype

from calm import wait_until
from server import Model, Tensors, serve, tensor
from test_up import HERE, LARKSPUR, Cluster, larkspur, output


def dawdle(inputs: Tensors) -> Tensors:
    time.sleep(0.1 * (inputs["text"].flat[0] == b"slow"))
    return {"echo": inputs["text"]}


IMAGES = Model(
    {
        "name": "images",
        "backend": "onnxruntime",
        "max_batch_size": 8,
        "input": [tensor("pixels", "FP32", 3, 2, 2, format="FORMAT_NCHW")],
        "output": [tensor("colours", "FP32", 3, label_filename="labels.txt")],
        "parameters": {"metadata": {"string_value": "é" * 50_000}},
        "dynamic_batching": {"max_queue_delay_microseconds": 100},
        "optimization": {"eager_batching": True},  # which larkspur's own messages lack
    },
    lambda inputs: {"colours": inputs["pixels"].mean((2, 3))},
)
WORDS = Model(
    {"name": "words", "input": [tensor("text", "STRING", -1)], "output": [tensor("echo", "STRING", -1)]}, dawdle
)


def inputs_of(module: ModuleType, tensors: Tensors) -> list[Any]:
    return [
        module.InferInput(name, list(values.shape), np_to_triton_dtype(values.dtype)).set_data_from_numpy(values)
        for name, values in tensors.items()
    ]


class OwnModels(Cluster):
    """Each model has one worker, so some gateway has none of its machines."""

    flags = (str(HERE / "own.yaml"), "--no-cloud")
    models: ClassVar[list[Model]] = [IMAGES, WORDS]
    doors: ClassVar[list[dict[str, str]]]

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        address = cls.enterClassContext(serve(cls.models))
        joins = ["--dispatchers", cls.first["addr"], "--credentials=" + cls.cluster["credentials"]]
        proxy = cls.enterClassContext(larkspur("proxy", "--http=127.0.0.1:0", "--grpc=127.0.0.1:0", *joins))
        assert proxy.stdout
        cls.doors = [*cls.cluster["dispatchers"], json.loads(proxy.stdout.readline())]
        cls.start_workers(f"grpc://{address}/v2/models/", joins)

    @classmethod
    def start_workers(cls, url: str, joins: list[str]) -> None:
        catalog, credentials = f"--catalog={HERE}/own-catalog.yaml", joins[-1]
        admin = "--admin=" + ",".join(cls.cluster["controllers"])
        for seat, model in enumerate(cls.models):
            name = model.config["name"]
            if seat > 0:
                # The leader hears of a machine later than the gateways do, and refuses a first rollout until then.
                wait_until(lambda: "serving" in output(LARKSPUR, "workers", admin, credentials))
                output(LARKSPUR, "rollout", f"{name}/1", catalog, "--demand=10", admin, credentials)
            cls.enterClassContext(larkspur("worker", "--model", url + name, f"--seat={seat}", catalog, *joins))
            cls.await_model(name)

    @classmethod
    def await_model(cls, name: str) -> None:
        def lists(door: dict[str, str]) -> bool:
            with triton_http.InferenceServerClient(door["http"]) as client:
                listed = name in [entry["name"] for entry in client.get_model_repository_index()]
                return listed and bool(client.is_model_ready(name))

        wait_until(lambda: all(map(lists, cls.doors)))


class Views(OwnModels):
    def clients(self, *modules: ModuleType) -> Iterator[tuple[ModuleType, Any]]:
        for door in self.doors:
            for module in modules:
                with module.InferenceServerClient(door["http" if module is triton_http else "grpc"]) as client:
                    yield module, client

    def test_the_configuration_is_the_servers_own(self) -> None:
        for _, client in self.clients(triton_grpc):
            for model in self.models:
                self.assertEqual(client.get_model_config(model.config["name"]).config, model.message)
        for _, client in self.clients(triton_http):
            config = client.get_model_config("images", "1")
            for key in ("name", "backend", "max_batch_size", "parameters"):
                self.assertEqual(config[key], IMAGES.config[key])
            self.assertEqual(config["input"][0] | IMAGES.config["input"][0], config["input"][0])
            self.assertEqual(config["dynamic_batching"]["max_queue_delay_microseconds"], 100)
            self.assertNotIn("sequence_batching", config)

    def test_every_model_is_listed(self) -> None:
        wanted = [("images", "1"), ("words", "1")]
        for _, client in self.clients(triton_grpc):
            for entries in client.get_model_repository_index().models, client.get_inference_statistics().model_stats:
                self.assertEqual([(m.name, m.version) for m in entries], wanted)
        for _, client in self.clients(triton_http):
            for entries in client.get_model_repository_index(), client.get_inference_statistics()["model_stats"]:
                self.assertEqual([(m["name"], m["version"]) for m in entries], wanted)

    def test_a_query_counts_only_for_its_own_model(self) -> None:
        def counts(statistics: dict[str, Any]) -> np.ndarray[Any, Any]:
            each = [m["inference_stats"] for m in statistics["model_stats"]]
            return np.array([[s["success"]["count"], s["fail"]["count"]] for s in each])

        for module, client in self.clients(triton_http):
            client.infer("images", inputs_of(module, {"pixels": np.zeros((1, 3, 2, 2), np.float32)}))
            before = counts(client.get_inference_statistics())
            client.infer("words", inputs_of(module, {"text": np.array([b"a"], object)}))
            for name, error in ("words", "^invalid"), ("nothing", "^Request for unknown model"):
                with self.assertRaises(InferenceServerException) as caught:
                    client.infer(name, inputs_of(module, {"other": np.zeros(1, np.float32)}))
                self.assertRegex(caught.exception.message(), error)
            self.assertEqual((counts(client.get_inference_statistics()) - before).tolist(), [[0, 0], [1, 1]])

    def test_a_cluster_of_tritons_answers_in_tritons_words(self) -> None:
        for module, client in self.clients(triton_http, triton_grpc):
            server = client.get_server_metadata()
            self.assertEqual(server["name"] if module is triton_http else server.name, "triton")
            with self.assertRaisesRegex(InferenceServerException, "Request for unknown model"):
                client.get_model_metadata("nothing")

    def test_classification(self) -> None:
        pixels = np.array([[1, 3, 2], [9, 4, 5]], np.float32)[:, :, None, None] * np.ones((2, 2), np.float32)
        for module, client in self.clients(triton_grpc, triton_http):
            outputs = [module.InferRequestedOutput("colours", class_count=2)]
            classes = client.infer("images", inputs_of(module, {"pixels": pixels}), outputs=outputs).as_numpy("colours")
            self.assertEqual(classes.tolist(), [[b"3.0:1:class1", b"2.0:2:class2"], [b"9.0:0:class0", b"5.0:2:class2"]])

    def test_typed_contents_are_answered_raw_as_by_triton(self) -> None:
        text = {"name": "text", "datatype": "BYTES", "shape": [1], "contents": {"bytes_contents": [b"a"]}}
        request = triton_grpc.service_pb2.ModelInferRequest(model_name="words", inputs=[text])
        for door in self.doors:
            with triton_grpc.grpc.insecure_channel(door["grpc"]) as channel:
                response = triton_grpc.service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer(request)
                self.assertEqual(response.raw_output_contents, [b"\1\0\0\0a"])

    def test_compressed_strings_of_any_bytes(self) -> None:
        text = np.array([b"", b"\xff\x00", "é".encode() * 5000], object)
        for module, client in self.clients(triton_grpc, triton_http):
            for algorithm in "gzip", "deflate":
                ways = [""] if module is triton_grpc else ["request_", "response_"]
                options = {way + "compression_algorithm": algorithm for way in ways}
                result = client.infer("words", inputs_of(module, {"text": text}), **options)
                self.assertEqual(result.as_numpy("echo").tolist(), text.tolist())

    def test_a_stream_answers_queries_without_ids_in_order(self) -> None:
        words = [b"slow", b"a", b"b" * 2_000_000, b"c"]
        results: queue.Queue[Any] = queue.Queue()
        for module, client in self.clients(triton_grpc):
            client.start_stream(
                lambda result, error: results.put(str(error) if error else result.as_numpy("echo")[0][:4])
            )
            for word in words:
                client.async_stream_infer("words", inputs_of(module, {"text": np.array([word], object)}))
            self.assertEqual([results.get(timeout=30) for _ in words], [word[:4] for word in words])


class SharedViews(Views):
    """One worker holds both models."""

    flags = (str(HERE / "shared.yaml"), "--no-cloud")

    @classmethod
    def start_workers(cls, url: str, joins: list[str]) -> None:
        catalog = f"--catalog={HERE}/shared-catalog.yaml"
        cls.enterClassContext(larkspur("worker", "--model", url + "{model}/versions/{version}", catalog, *joins))
        for model in cls.models:
            cls.await_model(model.config["name"])
