"""Drives one request to its end, and retries on another replica after every failure."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from promise_check.api_client import ApiClient
from promise_check.record import (
    ACTIVE_STATES,
    END_OF_STREAM,
    UNREAD_TIMEOUT_S,
    Exchange,
    Json,
    Operation,
)
from promise_check.traffic import Behavior

RETRY_DELAY_S = 0.25
CONTINUATION_COMMENT = "continuation "


def is_retryable(exchange: Exchange) -> bool:
    status_code = exchange.status_code
    if status_code is None or exchange.transport_error is not None:
        return True
    return status_code == 429 or status_code >= 500


def send_with_retries(
    client: ApiClient, exchange: Exchange, path: str, deadline_s: float
) -> Exchange:
    """Sends a copy of `exchange` to random replicas until one answers, or until `deadline_s`."""
    while True:
        attempt = Exchange(
            exchange.operation, random.choice(client.urls), exchange.key, exchange.request_body
        )
        client.send_request(attempt, path)
        if not is_retryable(attempt) or time.time() > deadline_s:
            return attempt
        time.sleep(RETRY_DELAY_S)


class RequestDriver:
    """Stops retrying at the Unix time `deadline_s`, which leaves the request to the audit."""

    def __init__(self, client: ApiClient, key: str, body: Json, deadline_s: float) -> None:
        self.request_id: str | None = None
        self.token_ids: list[int] = []
        self._client = client
        self._key = key
        self._body = body
        self._deadline_s = deadline_s
        self._random = random.Random(key)
        self._url = self._random.choice(client.urls)
        self._is_finished = False
        self._continuation: Json = {}
        self._may_continue_at_peer = True
        self._failure_count = 0  # Consecutive streams that this station did not open.

    def run_behavior(self, behavior: Behavior) -> None:
        max_tokens = self._body["max_tokens"]
        self._body = self._body | {"stream": behavior is not Behavior.BLOCKING}
        match behavior:
            case Behavior.BLOCKING:
                self._submit_blocking()
                return
            case Behavior.RESUME:
                while self._is_active():
                    step = self._random.randint(1, 1 + max_tokens // 3)
                    self._stream_until(len(self.token_ids) + step)
            case Behavior.DUPLICATE:
                self._submit_to_all_replicas()
            case Behavior.CONFLICT:
                self._stream_until(0)
                self._submit_conflicting_body()
            case Behavior.POLL:
                self._stream_until(0)
                self._poll_state()
            case Behavior.CANCEL:
                self._may_continue_at_peer = False  # The cancellation would not reach the peer.
                self._stream_until(self._random.randrange(max_tokens))
                self._cancel_request()
            case Behavior.UNREAD:
                self._stream_until(self._random.randrange(1 + max_tokens // 4))
                self._wait_without_reading()
        self._stream_until(max_tokens + 1)

    def _is_active(self) -> bool:
        return not self._is_finished and time.time() < self._deadline_s

    def _create_exchange(self, operation: Operation, body: Json | None = None) -> Exchange:
        """Returns an exchange for a replica other than the previous one, if there is one."""
        other_urls = [url for url in self._client.urls if url != self._url]
        self._url = self._random.choice(other_urls or self._client.urls)
        return Exchange(operation, self._url, self._key, body)

    def _stream_until(self, token_count: int) -> None:
        """Returns once the request is acknowledged and has `token_count` tokens, or has ended."""
        while self._is_active():
            exchange = self._open_stream(token_count - len(self.token_ids))
            self._apply_stream(exchange)
            if self.request_id is not None and len(self.token_ids) >= token_count:
                return
            if not self._is_finished:
                time.sleep(RETRY_DELAY_S)

    def _open_stream(self, event_count: int) -> Exchange:
        if self.request_id is None:
            exchange, path = self._create_exchange("submit", self._body), "/v1/completions"
        else:
            exchange = self._create_exchange("resume")
            exchange.last_event_id = len(self.token_ids)
            path = f"/v1/requests/{self.request_id}/stream"

        def should_disconnect(exchange: Exchange) -> bool:
            is_ending = bool(
                exchange.events and exchange.events[-1].get_choice().get("finish_reason")
            )
            return (len(exchange.events) >= event_count and not is_ending) or not self._is_active()

        peer = self._client.peer if self._may_continue_at_peer else None
        if peer and self._continuation and self._failure_count >= len(self._client.urls):
            exchange.operation, exchange.url = "continue", self._random.choice(peer.urls)
            exchange.request_body = self._continuation
            peer.send_request(exchange, "/v1/continuations", should_disconnect)
            if is_retryable(exchange):
                self._failure_count = 0
            return exchange
        self._client.send_request(exchange, path, should_disconnect)
        self._failure_count = 0 if exchange.status_code == 200 else self._failure_count + 1
        return exchange

    def _merge_continuation(self, exchange: Exchange) -> None:
        for _, text in exchange.comments:
            if text.startswith(CONTINUATION_COMMENT):
                update = json.loads(text.removeprefix(CONTINUATION_COMMENT))
                base = {"token_ids": []} if "ticket" in update else self._continuation
                token_ids = base["token_ids"] + update["token_ids"]
                self._continuation = base | update | {"token_ids": token_ids}

    def _apply_stream(self, exchange: Exchange) -> None:
        if exchange.status_code != 200:
            self._is_finished = not is_retryable(exchange)
            return
        self.request_id = self.request_id or exchange.request_id
        self._merge_continuation(exchange)
        self.token_ids += exchange.get_streamed_token_ids()
        self._is_finished = any(
            event.data == END_OF_STREAM or event.get_error() for event in exchange.events
        )

    def _submit_blocking(self) -> None:
        while self._is_active():
            exchange = self._create_exchange("submit", self._body)
            self._client.send_request(exchange, "/v1/completions")
            self.request_id = self.request_id or exchange.request_id
            if exchange.status_code == 200 and exchange.response_body is not None:
                self.token_ids = exchange.response_body["choices"][0]["token_ids"]
            # An error with a request id is the outcome of a stored request, so a retry repeats it.
            is_outcome = exchange.request_id is not None and exchange.response_body is not None
            if is_outcome or not is_retryable(exchange):
                return
            time.sleep(RETRY_DELAY_S)

    def _submit_to_all_replicas(self) -> None:
        def submit_to_replica(url: str) -> Exchange:
            return self._client.send_request(
                Exchange("submit", url, self._key, self._body),
                "/v1/completions",
                lambda _: not self._is_active(),
            )

        with ThreadPoolExecutor(len(self._client.urls)) as executor:
            exchanges = list(executor.map(submit_to_replica, self._client.urls))
        self._apply_stream(
            max(exchanges, key=lambda item: (item.status_code == 200, len(item.events)))
        )

    def _submit_conflicting_body(self) -> None:
        if self.request_id is not None:
            body = self._body | {"max_tokens": self._body["max_tokens"] + 1}
            exchange = self._create_exchange("conflict", body)
            self._client.send_request(exchange, "/v1/completions", lambda _: True)

    def _poll_state(self) -> None:
        while self._is_active():
            exchange = self._create_exchange("get")
            self._client.send_request(exchange, f"/v1/requests/{self.request_id}")
            state = (exchange.response_body or {}).get("state")
            if state not in ACTIVE_STATES and not is_retryable(exchange):
                return
            time.sleep(2 * RETRY_DELAY_S)

    def _wait_without_reading(self) -> None:
        if self._is_active():
            time.sleep(UNREAD_TIMEOUT_S + 2)
            self._client.send_request(Exchange("list", self._url), "/v1/requests")

    def _cancel_request(self) -> None:
        while self._is_active():
            exchange = self._create_exchange("cancel")
            self._client.send_request(exchange, f"/v1/requests/{self.request_id}")
            if not is_retryable(exchange):
                return
            time.sleep(RETRY_DELAY_S)
