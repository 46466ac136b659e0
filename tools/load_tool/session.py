"""One client: submits a request, reads its stream, and reconnects after failures."""

import json
from collections.abc import Iterator
from contextlib import suppress

from load_tool.api_client import (
    CONNECTION_ERRORS,
    ApiClient,
    HttpStatusError,
    ServerEvent,
    check_response_status,
    read_server_events,
)
from load_tool.history import ClientHistory, Event
from load_tool.progress import Progress, RunAbortedError
from load_tool.workload import JsonObject, Request

CLIENT_PAUSE_S = 5
SLOW_READER_PERIOD_TOKENS = 100
RECONNECT_DELAY_S = 0.05
# A healthy coordinator sends a token or a comment at least every 2 s.
DEFAULT_READ_TIMEOUT_S = 5


class InvalidStreamError(Exception):
    """The station's reply breaks the API contract."""


def make_completion_body(prompt: list[int], request: Request) -> JsonObject:
    return {
        "prompt": prompt,
        "max_tokens": request.max_tokens,
        "temperature": request.temperature,
        "top_p": request.top_p,
        "seed": request.seed,
        "ignore_eos": True,
        "return_token_ids": True,
        "stream": True,
        "stream_options": {"include_usage": True},
    }


class Session:
    """Runs on one thread, and records into `history`."""

    def __init__(
        self,
        history: ClientHistory,
        replicas: list[ApiClient],
        replica_index: int,
        idempotency_key: str,
        progress: Progress,
        read_timeout_s: float = DEFAULT_READ_TIMEOUT_S,
    ) -> None:
        self._history = history
        self._replicas = replicas
        self._replica_index = replica_index
        self._idempotency_key = idempotency_key
        self._progress = progress
        self._read_timeout_s = read_timeout_s
        self._max_tokens: int = history.body["max_tokens"]
        self._finish_reason: str | None = None
        # The token count at which the client next pauses, disconnects or cancels.
        self._interruption_count = {
            "slow_reader": SLOW_READER_PERIOD_TOKENS,
            "disconnect_resume": self._max_tokens // 2,
            "cancel": self._max_tokens // 3,
        }.get(history.client)
        self._must_cancel = False

    def run_to_completion(self) -> None:
        self._history.submitted_s = self._progress.get_time_s()
        with suppress(RunAbortedError):
            while self._history.outcome == "unfinished":
                self._use_replica(self._replicas[self._replica_index % len(self._replicas)])
                self._replica_index += 1

    def request_cancellation(self) -> None:
        """Makes the client cancel at its next event. Any thread may call this."""
        self._must_cancel = True

    def _use_replica(self, replica: ApiClient) -> None:
        try:
            if self._must_cancel and self._history.request_id is not None:
                self._cancel_request(replica)
            else:
                self._stream_answer(replica)
        except (InvalidStreamError, ValueError, LookupError) as error:
            self._finish_session("invalid", f"{replica.url}: {error!r}")
        except CONNECTION_ERRORS as error:
            if isinstance(error, HttpStatusError) and error.status < 500:
                is_overload = error.status == 429 and self._history.request_id is None
                self._finish_session("refused" if is_overload else "invalid", str(error))
                return
            self._record_event(f"{replica.url} failed: {error!r}")
            self._progress.wait_for_duration(RECONNECT_DELAY_S)

    def _stream_answer(self, replica: ApiClient) -> None:
        history = self._history
        if history.request_id is None:
            method, path, body = "POST", "/v1/completions", history.body
            headers = {"Idempotency-Key": self._idempotency_key}
        else:
            method, path, body = "GET", f"/v1/requests/{history.request_id}/stream", None
            headers = {"Last-Event-ID": str(len(history.token_ids))}
        with replica.send_request(method, path, body, headers, self._read_timeout_s) as response:
            check_response_status(response)
            if history.request_id is None:
                history.request_id = response.getheader("X-Request-Id")
                if history.request_id is None:
                    raise InvalidStreamError("the acknowledgement has no X-Request-Id")
            self._record_event(f"streaming from {replica.url} after {len(history.token_ids)}")
            self._read_events(read_server_events(response))
        if history.outcome == "unfinished" and not self._must_cancel:
            self._record_event("disconnected")
            self._progress.wait_for_duration(CLIENT_PAUSE_S)

    def _read_events(self, events: Iterator[ServerEvent]) -> None:
        """Returns when the stream has ended properly or this client chooses to disconnect."""
        for event in events:
            self._progress.raise_if_aborted()
            if self._must_cancel:
                return
            if event.data is None:
                self._record_event(f"comment: {event.comment}")
            elif event.data == "[DONE]":
                if self._finish_reason is None:
                    raise InvalidStreamError("[DONE] arrived without a finish_reason")
                self._finish_session("completed")
                return
            elif "error" in (chunk := json.loads(event.data)):
                self._finish_session("refused", chunk["error"]["message"])
                return
            else:
                self._record_chunk(event.id, chunk)
                if self._apply_client_behaviour():
                    return
        raise ConnectionError("the stream ended without [DONE] or an error event")

    def _record_chunk(self, event_id: int | None, chunk: JsonObject) -> None:
        history = self._history
        if chunk.get("usage"):
            history.cached_token_count = chunk["usage"]["prompt_tokens_details"]["cached_tokens"]
        for choice in chunk["choices"]:
            token_ids = choice["token_ids"]
            history.token_ids += token_ids
            history.token_times_s += [self._progress.get_time_s()] * len(token_ids)
            if not history.is_duplicate:
                self._progress.add_tokens(len(token_ids))
            self._finish_reason = choice["finish_reason"] or self._finish_reason
            if event_id != len(history.token_ids):
                raise InvalidStreamError(f"event id {event_id} at token {len(history.token_ids)}")

    def _apply_client_behaviour(self) -> bool:
        """Returns whether the client closes the connection now."""
        token_count = len(self._history.token_ids)
        if self._interruption_count is None or token_count < self._interruption_count:
            return False
        if self._history.client == "slow_reader":
            self._interruption_count += SLOW_READER_PERIOD_TOKENS
            self._progress.wait_for_duration(CLIENT_PAUSE_S)
            return False
        self._interruption_count = None
        if self._history.client == "cancel":
            self.request_cancellation()
        return True

    def _cancel_request(self, replica: ApiClient) -> None:
        path = f"/v1/requests/{self._history.request_id}"
        with replica.send_request("DELETE", path, timeout_s=self._read_timeout_s) as response:
            check_response_status(response)
            response.read()
        self._finish_session("cancelled")

    def _record_event(self, description: str) -> None:
        events = self._history.events
        if not events or events[-1].description != description:  # Keep-alive comments repeat.
            events.append(Event(self._progress.get_time_s(), description))

    def _finish_session(self, outcome: str, error: str | None = None) -> None:
        history = self._history
        history.outcome, history.error = outcome, error
        history.finished_s = self._progress.get_time_s()
        if outcome in ("refused", "invalid") and not history.is_duplicate:
            self._progress.add_tokens(self._max_tokens - len(history.token_ids))
