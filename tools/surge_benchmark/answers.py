"""Streams one answer without any retry, so that only the product can hide a failure."""

import json
import time
from dataclasses import dataclass, field

from load_tool.api_client import (
    CONNECTION_ERRORS,
    ApiClient,
    check_response_status,
    read_server_events,
)
from load_tool.workload import JsonObject


@dataclass
class Answer:
    """Times are in seconds after the submission."""

    request_id: str | None = None
    acknowledgement_s: float | None = None
    token_ids: list[int] = field(default_factory=list)
    token_times_s: list[float] = field(default_factory=list)
    station_names: list[str] = field(default_factory=list)
    completion_s: float | None = None
    error: str | None = None


def stream_answer(client: ApiClient, body: JsonObject, timeout_s: float) -> Answer:
    answer = Answer()
    start_time = time.monotonic()
    body = body | {"stream": True, "return_token_ids": True}
    try:
        with client.send_request("POST", "/v1/completions", body, timeout_s=timeout_s) as response:
            check_response_status(response)
            answer.request_id = response.headers["X-Request-Id"]
            answer.acknowledgement_s = time.monotonic() - start_time
            for event in read_server_events(response):
                elapsed_s = time.monotonic() - start_time
                if event.data == "[DONE]":
                    answer.completion_s = elapsed_s
                elif event.data is not None:
                    _apply_chunk(answer, json.loads(event.data), elapsed_s)
                if elapsed_s > timeout_s:
                    raise TimeoutError(f"no outcome after {timeout_s:.0f} s")
    except CONNECTION_ERRORS as error:
        answer.error = repr(error)
    return answer


def _apply_chunk(answer: Answer, chunk: JsonObject, elapsed_s: float) -> None:
    if "error" in chunk:
        answer.error = chunk["error"]["message"]
        return
    token_ids = chunk["choices"][0]["token_ids"]
    answer.token_ids += token_ids
    answer.token_times_s += [round(elapsed_s, 3)] * len(token_ids)
    answer.station_names = chunk.get("computed_at", answer.station_names)


def measure_pass_s(answers: list[Answer]) -> float:
    """Returns the mean token gap of `answers`, without the first and last quarter of each."""
    gaps = []
    for answer in answers:
        margin = len(answer.token_times_s) // 4
        times = answer.token_times_s[margin : len(answer.token_times_s) - margin]
        gaps.append((times[-1] - times[0]) / (len(times) - 1))
    return sum(gaps) / len(gaps)
