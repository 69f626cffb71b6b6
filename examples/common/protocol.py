"""The REST bodies of the Open Inference Protocol, with tensors as JSON or as raw bytes after it."""

import json
import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

JSON_LENGTH = "Inference-Header-Content-Length"
DTYPES = {"FP32": "<f4", "FP64": "<f8", "INT32": "<i4", "INT64": "<i8", "UINT8": "u1"}
DATATYPES = {np.dtype(dtype): name for name, dtype in DTYPES.items()}  # an array of any other type holds strings: BYTES
LENGTH = struct.Struct("<I")  # before each raw string

type Array = npt.NDArray[Any]
type Tensors = dict[str, Array]
type Message = dict[str, Any]


def to_raw(array: Array) -> bytes:
    if array.dtype in DATATYPES:
        return array.tobytes()
    return b"".join(LENGTH.pack(len(text)) + text for text in map(str.encode, array.flat))


def from_raw(raw: memoryview, datatype: str) -> Array:
    if datatype != "BYTES":
        return np.frombuffer(raw, DTYPES[datatype])
    strings, end = [], 0
    while end < len(raw):
        start = end + LENGTH.size
        end = start + int.from_bytes(raw[end:start], "little")
        strings.append(str(raw[start:end], "utf-8"))
    return np.array(strings, object)


def encode(message: Message, key: str, tensors: Mapping[str, Array], binary: bool) -> tuple[bytes, dict[str, str]]:
    """Returns the body and the headers of a message that has these tensors under the key."""
    entries, raws = [], []
    for name, array in tensors.items():
        entry: Message = {"name": name, "datatype": DATATYPES.get(array.dtype, "BYTES"), "shape": array.shape}
        if binary:
            raws.append(to_raw(array))
            entry["parameters"] = {"binary_data_size": len(raws[-1])}
        else:
            entry["data"] = array.ravel().tolist()
        entries.append(entry)
    text = json.dumps({**message, key: entries}).encode()
    return b"".join([text, *raws]), {JSON_LENGTH: str(len(text))} if binary else {}


def decode(body: bytes, json_length: str | None, key: str) -> tuple[Message, Tensors]:
    """Returns a message, and the tensors under its key."""
    end = int(json_length or len(body))
    message, tensors = json.loads(body[:end]), {}
    for entry in message[key]:
        if "data" in entry:
            array = np.array(entry["data"], object if entry["datatype"] == "BYTES" else DTYPES[entry["datatype"]])
        else:
            start, end = end, end + entry["parameters"]["binary_data_size"]
            array = from_raw(memoryview(body)[start:end], entry["datatype"])
        tensors[entry["name"]] = array.reshape(entry["shape"])
    return message, tensors
