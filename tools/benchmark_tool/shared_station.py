"""The measures of one question beside another user's load, and on the idle station."""

import json
import secrets

from benchmark_tool.figures import format_request_times
from benchmark_tool.station_driver import StationDriver
from load_tool.api_client import ApiClient, check_response_status
from load_tool.history import ClientHistory
from load_tool.processes import wait_until
from load_tool.runner import RunOptions
from load_tool.workload import JsonObject

QUESTION_TOKEN_COUNT = 200
LOAD_PROMPT_TOKEN_COUNT = 16
BATCH_ANSWER_TOKEN_COUNT = 40
ORDINARY_ANSWER_TOKEN_COUNT = 400


def measure_beside_batch(driver: StationDriver, line_count: int) -> str:
    """The question arrives once the batch has generated tokens. Its results are not checked."""
    idle_text = _time_idle_question(driver)
    replica = driver.station.replicas[0]
    generated_count = _count_generated_tokens(driver)
    batch_id = _create_batch(replica, line_count)
    wait_until(
        lambda: _count_generated_tokens(driver) > generated_count + 2 * BATCH_ANSWER_TOKEN_COUNT,
        "the batch generates tokens",
    )
    question = driver.run_requests([_make_question(driver)]).clients[0]
    status = replica.fetch_json(f"/v1/batches/{batch_id}")["status"]
    if status == "in_progress":
        replica.fetch_json(f"/v1/batches/{batch_id}/cancel", "POST", {})
    return f"idle: {idle_text}; beside a batch ({status}): {format_request_times(question)}"


def measure_beside_user(driver: StationDriver, request_count: int) -> str:
    """The question arrives window_s after the other user's requests, which it then cancels."""
    idle_text = _time_idle_question(driver)
    load = driver.make_requests(request_count, LOAD_PROMPT_TOKEN_COUNT, ORDINARY_ANSWER_TOKEN_COUNT)
    requests = [request | {"user": "load"} for request in load]
    requests.append(_make_question(driver) | {"at_s": driver.options.window_s})

    def has_question_ended(clients: list[ClientHistory], time_s: float) -> bool:
        return clients[-1].id == "question" and clients[-1].outcome != "unfinished"

    history = driver.run_requests(requests, None, RunOptions(should_cancel=has_question_ended))
    return f"idle: {idle_text}; beside the requests: {format_request_times(history.clients[-1])}"


def _make_question(driver: StationDriver) -> JsonObject:
    request = driver.make_requests(1, QUESTION_TOKEN_COUNT, driver.options.answer_token_count)[0]
    return request | {"id": "question", "user": "question"}


def _time_idle_question(driver: StationDriver) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    return format_request_times(driver.run_requests([_make_question(driver)]).clients[0])


def _count_generated_tokens(driver: StationDriver) -> float:
    replicas = driver.station.replicas
    return sum(replica.fetch_metrics()["codedlm_generated_tokens_total"] for replica in replicas)


def _create_batch(replica: ApiClient, line_count: int) -> str:
    """Returns the id of a new batch of distinct prompts."""
    body = {"max_tokens": BATCH_ANSWER_TOKEN_COUNT, "ignore_eos": True}
    prompts = (secrets.token_hex(LOAD_PROMPT_TOKEN_COUNT // 2) for _ in range(line_count))
    lines = "\n".join(json.dumps({"custom_id": p, "body": body | {"prompt": p}}) for p in prompts)
    form = (
        '--part\r\nContent-Disposition: form-data; name="purpose"\r\n\r\nbatch\r\n'
        '--part\r\nContent-Disposition: form-data; name="file"; filename="batch.jsonl"\r\n\r\n'
        f"{lines}\r\n--part--\r\n"
    )
    headers = {"Content-Type": "multipart/form-data; boundary=part"}
    with replica.send_request("POST", "/v1/files", form.encode(), headers) as reply:
        check_response_status(reply)
        file_id = json.load(reply)["id"]
    parameters = {"input_file_id": file_id, "endpoint": "/v1/completions"}
    return str(replica.fetch_json("/v1/batches", "POST", parameters)["id"])
