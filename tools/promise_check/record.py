"""The record: gzip-compressed JSON lines, a header and then one line per HTTP exchange."""

import gzip
import json
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal

FORMAT_VERSION = 1
RECORD_FILE_NAME = "record.jsonl.gz"
EVIDENCE_DIRECTORY_NAME = "evidence"
END_OF_STREAM = "[DONE]"
ACTIVE_STATES = ("queued", "running", "paused")
UNREAD_TIMEOUT_S = 10.0  # Without a read for this time, a request may return to the queue.

Json = dict[str, Any]
# "conflict" repeats an idempotency key with another body. "audit" is the last "get" of a request on
# one replica, after all traffic has ended. "audit_state" then polls for the result of the station's
# own audit, and "correction" reads the request that replaces a failed one. "continue" resumes at a
# peer station, and "replay" streams a finished request again from its first event.
Operation = Literal[
    "submit", "conflict", "resume", "continue", "replay", "get", "cancel",
    "audit", "audit_state", "correction", "receipt",
    "upload", "create_batch", "get_batch", "batch_results",
    "search", "status", "list", "models",
]  # fmt: skip
AUDIT_RESULT_OPERATIONS = ("audit_state", "correction", "receipt")
RESPONSES_PATH = "/v1/responses"
MESSAGES_PATH = "/v1/messages"


@dataclass
class StreamEvent:
    """One server-sent event. `data` is a JSON object or END_OF_STREAM."""

    time_s: float
    event_id: int | None
    data: Json | str

    def get_choice(self) -> Json:
        """Returns the event's only choice, or an empty object if it has none."""
        choices = self.data.get("choices") if isinstance(self.data, dict) else None
        return choices[0] if choices else {}

    def get_token_ids(self) -> list[int]:
        return list(self.get_choice().get("token_ids", []))

    def get_error(self) -> Json | None:
        return self.data.get("error") if isinstance(self.data, dict) else None


@dataclass
class Exchange:
    """One HTTP request and all that was received for it. Times are the recorder's Unix times."""

    operation: Operation
    url: str
    key: str = ""  # The idempotency key, which also names the request in the record.
    request_body: Json | None = None
    last_event_id: int = 0
    start_time_s: float = 0.0
    end_time_s: float = 0.0
    status_code: int | None = None
    request_id: str | None = None
    response_body: Json | None = None
    events: list[StreamEvent] = field(default_factory=list)
    comments: list[tuple[float, str]] = field(default_factory=list)
    transport_error: str | None = None
    protocol_error: str | None = None  # A complete response or event that could not be parsed.
    path: str = ""

    def get_streamed_token_ids(self) -> list[int]:
        return [token_id for event in self.events for token_id in event.get_token_ids()]


@dataclass
class Record:
    urls: list[str]
    exchanges: list[Exchange]


class RecordWriter:
    """Writes a new record file. `append_exchange` is thread-safe."""

    def __init__(self, path: Path, urls: list[str], seed: int) -> None:
        self._file = gzip.open(path, "xt", compresslevel=3)  # noqa: SIM115
        self._lock = threading.Lock()
        self._write_line({"version": FORMAT_VERSION, "urls": urls, "seed": seed})

    def append_exchange(self, exchange: Exchange) -> None:
        self._write_line(asdict(exchange))

    def close(self) -> None:
        self._file.close()

    def _write_line(self, value: Json) -> None:
        line = json.dumps(value, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_record(path: Path) -> Record:
    """Returns the record with its exchanges sorted by start time."""
    with gzip.open(path, "rt") as file:
        header, *lines = (json.loads(line) for line in file)
    if header.get("version") != FORMAT_VERSION:
        raise ValueError(f"{path} has version {header.get('version')}; expected {FORMAT_VERSION}")
    exchanges = [
        Exchange(**{**line, "events": [StreamEvent(**event) for event in line["events"]]})
        for line in lines
    ]
    return Record(header["urls"], sorted(exchanges, key=lambda exchange: exchange.start_time_s))
