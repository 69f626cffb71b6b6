"""Calls a model server, or a cluster, by REST."""

import http.client
from contextlib import closing

from protocol import JSON_LENGTH


class RefusedError(Exception):
    """The cluster has no machine for a query yet, or no time."""


def call(address: str, path: str, body: bytes | None, headers: dict[str, str]) -> tuple[bytes, str | None]:
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        answer = response.read()
    if response.status != 200:
        error = RefusedError if response.status in (404, 429, 503, 504) else RuntimeError
        raise error(f"{address} answered {response.status} {answer.decode().strip()}")
    return answer, response.getheader(JSON_LENGTH)
