"""An HTTP client that appends every exchange to the record and judges nothing."""

import http.client
import json
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from promise_check.record import END_OF_STREAM, Exchange, Json, RecordWriter, StreamEvent

FORM_BOUNDARY = "promise-check-boundary"


@dataclass(frozen=True)
class StationAddress:
    urls: list[str]
    api_key: str
    ca_file: Path | None = None
    peer: "StationAddress | None" = None  # Continues this station's answers while it is dark.


class ApiClient:
    """Thread-safe. Each exchange has its own connection, with `timeout_s` per socket operation."""

    def __init__(self, station: StationAddress, writer: RecordWriter, timeout_s: float) -> None:
        self.urls = station.urls
        self.peer = station.peer and ApiClient(station.peer, writer, timeout_s)
        self._api_key = station.api_key
        self._tls_context = ssl.create_default_context(cafile=station.ca_file)
        self._writer = writer
        self._timeout_s = timeout_s

    def send_request(
        self,
        exchange: Exchange,
        path: str,
        should_disconnect: Callable[[Exchange], bool] = lambda _: False,
    ) -> Exchange:
        """Fills in and records `exchange`. `should_disconnect` is polled before each SSE line."""
        exchange.path, exchange.start_time_s = path, time.time()
        connection = self._create_connection(exchange.url)
        try:
            response = self._get_response(connection, exchange, path)
            exchange.status_code = response.status
            exchange.request_id = response.getheader("X-Request-Id")
            if response.getheader("Content-Type", "").startswith("text/event-stream"):
                _read_stream(response, exchange, should_disconnect)
            elif exchange.operation == "batch_results" and response.status == 200:
                lines = response.read().splitlines()
                exchange.response_body = {"lines": [json.loads(line) for line in lines]}
            else:
                exchange.response_body = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            exchange.transport_error = repr(error)
        except ValueError as error:
            exchange.protocol_error = repr(error)
        finally:
            connection.close()
        exchange.end_time_s = time.time()
        self._writer.append_exchange(exchange)
        return exchange

    def _create_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(
                parts.netloc, timeout=self._timeout_s, context=self._tls_context
            )
        return http.client.HTTPConnection(parts.netloc, timeout=self._timeout_s)

    def _get_response(
        self, connection: http.client.HTTPConnection, exchange: Exchange, path: str
    ) -> http.client.HTTPResponse:
        headers = {"Authorization": f"Bearer {self._api_key}"}
        if exchange.last_event_id:
            headers["Last-Event-ID"] = str(exchange.last_event_id)
        if self.peer is not None:
            headers["X-Continuation"] = "1"
        if exchange.operation in ("submit", "conflict", "upload", "create_batch"):
            headers["Idempotency-Key"] = exchange.key
        if exchange.request_body is None:
            method = "DELETE" if exchange.operation == "cancel" else "GET"
            connection.request(method, path, headers=headers)
        elif exchange.operation == "upload":
            headers["Content-Type"] = f"multipart/form-data; boundary={FORM_BOUNDARY}"
            connection.request("POST", path, _encode_form(exchange.request_body["lines"]), headers)
        else:
            headers["Content-Type"] = "application/json"
            connection.request("POST", path, json.dumps(exchange.request_body), headers)
        return connection.getresponse()


def _encode_form(lines: list[Json]) -> str:
    header = f"--{FORM_BOUNDARY}\r\nContent-Disposition: form-data; name="
    content = "".join(json.dumps(line) + "\n" for line in lines)
    return (
        f'{header}"purpose"\r\n\r\nbatch\r\n'
        f'{header}"file"; filename="batch.jsonl"\r\n\r\n{content}\r\n--{FORM_BOUNDARY}--\r\n'
    )


def _read_stream(
    response: http.client.HTTPResponse,
    exchange: Exchange,
    should_disconnect: Callable[[Exchange], bool],
) -> None:
    """Appends events until the stream ends. As in SSE, an unterminated event is discarded."""
    fields: dict[str, str] = {}
    while not should_disconnect(exchange):
        raw_line = response.readline()
        if not raw_line.endswith(b"\n"):
            return
        line = raw_line.decode().rstrip("\r\n")
        if line.startswith(":"):
            exchange.comments.append((time.time(), line[1:].strip()))
        elif line:
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
        elif "data" in fields:
            data = END_OF_STREAM if fields["data"] == END_OF_STREAM else json.loads(fields["data"])
            event_id = int(fields["id"]) if "id" in fields else None
            exchange.events.append(StreamEvent(time.time(), event_id, data))
            fields = {}
