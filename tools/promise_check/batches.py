"""The client and the check of batches."""

import time
from collections.abc import Iterator

from promise_check.api_client import ApiClient
from promise_check.check_input import CheckInput
from promise_check.history import describe_exchange, get_response_bodies, group_exchanges
from promise_check.record import Exchange, Json, Operation, Record
from promise_check.request_driver import send_with_retries

POLL_INTERVAL_S = 1.0
RESULT_READ_COUNT = 3


def run_batch(client: ApiClient, key: str, lines: list[Json], deadline_s: float) -> None:
    """Sends each write twice with one idempotency key, and reads the results repeatedly."""

    def send_request(operation: Operation, path: str, body: Json | None = None) -> Json:
        exchange = send_with_retries(client, Exchange(operation, "", key, body), path, deadline_s)
        return (exchange.response_body or {}) if exchange.status_code == 200 else {}

    send_request("upload", "/v1/files", {"lines": lines})
    if not (upload := send_request("upload", "/v1/files", {"lines": lines})):
        return
    body = {"input_file_id": upload["id"], "endpoint": "/v1/completions"}
    body["completion_window"] = "24h"
    send_request("create_batch", "/v1/batches", body)
    batch = send_request("create_batch", "/v1/batches", body)
    while batch.get("status") == "in_progress" and time.time() < deadline_s:
        time.sleep(POLL_INTERVAL_S)
        batch = send_request("get_batch", f"/v1/batches/{batch['id']}")
    for _ in range(RESULT_READ_COUNT if batch.get("output_file_id") else 0):
        send_request("batch_results", f"/v1/files/{batch['output_file_id']}/content")


def _get_input_lines(exchanges: list[Exchange]) -> list[Json]:
    return list((exchanges[0].request_body or {})["lines"])


def get_line_bodies(record: Record) -> dict[str, Json]:
    return {
        f"{key}/{line['custom_id']}": line["body"]
        for key, exchanges in group_exchanges(record, "upload").items()
        for line in _get_input_lines(exchanges)
    }


def check_batches(check_input: CheckInput) -> Iterator[str]:
    """An acknowledged batch survives, and gives each line one result with the reference tokens."""
    for key, exchanges in group_exchanges(check_input.record, "upload").items():
        for message in (*_check_survival(exchanges), *_check_results(check_input, key, exchanges)):
            yield f"{key}: {message}"


def _check_survival(exchanges: list[Exchange]) -> Iterator[str]:
    record = Record([], exchanges)
    for exchange in exchanges:
        if exchange.status_code in (404, 409):
            yield f"{describe_exchange(exchange)} got status {exchange.status_code}"
    writes: tuple[Operation, ...] = ("upload", "create_batch")
    for operation in writes:
        ids = {body["id"] for body in get_response_bodies(record, operation)}
        if len(ids) != 1:
            yield f"expected one id from {operation}; got {sorted(ids)}"
    states = get_response_bodies(record, "create_batch") + get_response_bodies(record, "get_batch")
    line_count = len(_get_input_lines(exchanges))
    expected = ("completed", {"total": line_count, "completed": line_count, "failed": 0})
    if states and (actual := (states[-1]["status"], states[-1]["request_counts"])) != expected:
        yield f"the last state is {actual}; expected {expected}"
    elif states and not get_response_bodies(record, "batch_results"):
        yield "the output file could not be read"


def _check_results(check_input: CheckInput, key: str, exchanges: list[Exchange]) -> Iterator[str]:
    custom_ids = [line["custom_id"] for line in _get_input_lines(exchanges)]
    files = get_response_bodies(Record([], exchanges), "batch_results")
    if any(file != files[0] for file in files):
        yield "the output file differs between reads"
    for file in files[:1]:
        if (actual_ids := [line["custom_id"] for line in file["lines"]]) != custom_ids:
            yield f"the output file has the lines {actual_ids}; expected {custom_ids}"
        for line in file["lines"]:
            token_ids = line["response"]["body"]["choices"][0]["token_ids"]
            expected = check_input.reference_answers.get(f"{key}/{line['custom_id']}")
            if token_ids != expected:
                yield f"{line['custom_id']} has the tokens {token_ids}; expected {expected}"
