"""The client and the checks of the Responses and Messages APIs, and of the library's passages."""

import random
import time
from collections.abc import Iterator
from typing import Any

from promise_check.api_client import ApiClient
from promise_check.check_input import CheckInput
from promise_check.history import COMPLETED, RequestHistory, describe_exchange
from promise_check.record import Exchange, Json
from promise_check.request_driver import RETRY_DELAY_S, is_retryable, send_with_retries
from promise_check.traffic import RequestGenerator

COMPLETION_EVENT_TYPES = ("response.completed", "response.incomplete", "message_stop")
MAX_EVENTS_PER_CONNECTION = (3, 30, 10_000)


def _get_event_objects(exchange: Exchange) -> list[Json]:
    return [event.data for event in exchange.events if isinstance(event.data, dict)]


def _has_last_event(exchange: Exchange, types: tuple[str, ...]) -> bool:
    return any(data.get("type") in types for data in _get_event_objects(exchange)[-1:])


def run_chat(
    client: ApiClient, key: str, generator: RequestGenerator, deadline_s: float
) -> str | None:
    """Searches the library, reads an answer to its end, and replays it. Returns the request id."""
    search = Exchange("search", "", request_body={"query": generator.draw_query()})
    search = send_with_retries(client, search, "/v1/library/search", deadline_s)
    submit_path, body = generator.draw_chat((search.response_body or {}).get("prompt_prefix") or "")
    choices = random.Random(key)
    request_id, last_event_id = None, 0
    while time.time() < deadline_s:
        exchange, path = Exchange("submit", choices.choice(client.urls), key, body), submit_path
        if request_id is not None and body["stream"]:
            exchange = Exchange("resume", exchange.url, key, last_event_id=last_event_id)
            path = f"/v1/requests/{request_id}/stream"
        limit = choices.choice(MAX_EVENTS_PER_CONNECTION)

        def should_disconnect(exchange: Exchange, limit: int = limit) -> bool:
            return len(exchange.events) >= limit or time.time() > deadline_s

        client.send_request(exchange, path, should_disconnect)
        request_id = request_id or exchange.request_id
        last_event_id = max([last_event_id, *(event.event_id or 0 for event in exchange.events)])
        is_outcome = exchange.request_id is not None or not is_retryable(exchange)
        if _has_last_event(exchange, (*COMPLETION_EVENT_TYPES, "error")) or (
            exchange.response_body is not None and is_outcome
        ):
            break
        if not exchange.events:
            time.sleep(RETRY_DELAY_S)
    if request_id is not None:
        path = f"/v1/requests/{request_id}/stream"
        send_with_retries(client, Exchange("replay", "", key), path, deadline_s)
    return request_id


def _remove_usage(value: Any) -> Any:
    """The count of cached tokens is known only once the prompt is computed."""
    if not isinstance(value, dict):
        return value
    return {name: _remove_usage(member) for name, member in value.items() if name != "usage"}


def _get_delta_text(data: Json) -> str:
    if data.get("type") == "response.output_text.delta":
        return str(data["delta"])
    return str(data["delta"].get("text", "")) if data.get("type") == "content_block_delta" else ""


def _get_body_text(body: Json) -> str:
    items = body.get("output", [body])
    return "".join(part.get("text", "") for item in items for part in item["content"])


def check_chat_events(check_input: CheckInput) -> Iterator[str]:
    """Event ids count events, an id names one event on all replicas, and the text is the answer."""
    for history in check_input.histories:
        if history.is_chat():
            yield from (f"{history.key}: {message}" for message in _check_chat(history))


def _check_chat(history: RequestHistory) -> Iterator[str]:
    events_by_id: dict[int, Json] = {}
    complete_texts = []
    for exchange in history.exchanges:
        source = describe_exchange(exchange)
        for expected_id, event in enumerate(exchange.events, exchange.last_event_id + 1):
            data = _remove_usage(event.data)
            if data["type"] == "error":
                if history.get_outcome() == COMPLETED:
                    yield f"{source} ended a completed request with {data}"
            elif event.event_id != expected_id:
                yield f"{source} has event id {event.event_id}; expected {expected_id}"
                break
            elif events_by_id.setdefault(expected_id, data) != data:
                yield f"{source} has event {data}; an earlier one had {events_by_id[expected_id]}"
                break
        is_answer = exchange.operation == "submit" and exchange.status_code == 200
        if is_answer and exchange.response_body is not None:
            complete_texts.append(_get_body_text(exchange.response_body))
    streamed_text = "".join(_get_delta_text(data) for _, data in sorted(events_by_id.items()))
    if any(_has_last_event(exchange, COMPLETION_EVENT_TYPES) for exchange in history.exchanges):
        complete_texts.append(streamed_text)
    final = history.get_final_observation()
    if final is None:
        return
    if not final.text.startswith(streamed_text):
        yield f"the streamed text {streamed_text!r} does not start the final {final.text!r}"
    for text in complete_texts:
        if text != final.text or final.outcome != COMPLETED:
            yield f"a complete answer is {text!r}; the {final.outcome} request has {final.text!r}"


def check_library(check_input: CheckInput) -> Iterator[str]:
    """No search gets an older revision than an earlier one, and replicas find the same passages."""
    searches = [
        (exchange, exchange.response_body, exchange.request_body["query"])
        for exchange in check_input.record.exchanges
        if exchange.operation == "search"
        and exchange.status_code == 200
        and exchange.response_body
        and exchange.request_body
    ]
    first_bodies: dict[tuple[str, int], Json] = {}
    first_times_s: dict[int, float] = {}
    for exchange, body, query in searches:
        source, revision = describe_exchange(exchange), body["revision"] or 0
        first_times_s.setdefault(revision, exchange.end_time_s)
        for other, time_s in first_times_s.items():
            if other > revision and time_s < exchange.start_time_s:
                yield f"{source} has revision {revision}; an earlier search had {other}"
        if first_bodies.setdefault((query, revision), body) != body:
            yield f"{source} has other passages for {query!r} than an earlier search"
        if any(passage["text"] not in body["prompt_prefix"] for passage in body["passages"]):
            yield f"{source} has a passage that its prompt_prefix lacks"
