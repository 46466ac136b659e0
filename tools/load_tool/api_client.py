"""A blocking HTTP and server-sent-events client for one coordinator."""

import http.client
import json
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from load_tool.workload import JsonObject

CONNECTION_ERRORS = (OSError, http.client.HTTPException)


class HttpStatusError(http.client.HTTPException):
    def __init__(self, status: int, body: str) -> None:
        super().__init__(f"HTTP {status}: {body}")
        self.status = status


@dataclass(frozen=True)
class ServerEvent:
    id: int | None = None
    data: str | None = None
    comment: str | None = None


@dataclass(frozen=True)
class ApiClient:
    url: str
    api_key: str
    tls_context: ssl.SSLContext | None = None

    @contextmanager
    def send_request(
        self,
        method: str,
        path: str,
        body: JsonObject | bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 60,
    ) -> Iterator[http.client.HTTPResponse]:
        """Yields the response, whatever its status. `timeout_s` applies to each socket read."""
        url = urlsplit(self.url)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self.tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        all_headers = {
            "Authorization": f"Bearer {self.api_key}",
            "Content-Type": "application/json",
        } | (headers or {})
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        with closing(connection):
            connection.request(method, path, payload, all_headers)
            with connection.getresponse() as response:
                yield response

    def fetch_text(
        self, path: str, method: str = "GET", body: JsonObject | None = None, timeout_s: float = 60
    ) -> str:
        with self.send_request(method, path, body, timeout_s=timeout_s) as response:
            check_response_status(response)
            return response.read().decode()

    def fetch_json(
        self, path: str, method: str = "GET", body: JsonObject | None = None, timeout_s: float = 60
    ) -> Any:
        return json.loads(self.fetch_text(path, method, body, timeout_s))

    def fetch_metrics(self, timeout_s: float = 60) -> dict[str, float]:
        """Returns the value of each sample, keyed by its name and labels."""
        lines = self.fetch_text("/metrics", timeout_s=timeout_s).splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, value in samples}


def check_response_status(response: http.client.HTTPResponse) -> None:
    if not 200 <= response.status < 300:
        raise HttpStatusError(response.status, response.read().decode(errors="replace"))


def read_server_events(response: http.client.HTTPResponse) -> Iterator[ServerEvent]:
    """Yields comments and complete events. An event that the connection cut short is dropped."""
    event_id: int | None = None
    data_lines: list[str] = []
    while (line := response.readline()).endswith(b"\n"):
        text = line.decode().rstrip("\r\n")
        name, _, value = text.partition(":")
        value = value.removeprefix(" ")
        if not text:
            if data_lines:
                yield ServerEvent(id=event_id, data="\n".join(data_lines))
            event_id, data_lines = None, []
        elif not name:
            yield ServerEvent(comment=value)
        elif name == "id":
            event_id = int(value)
        elif name == "data":
            data_lines.append(value)
