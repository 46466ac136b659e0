"""Checks a history against the reference implementation and the promises."""

import json
from collections.abc import Iterator
from pathlib import Path

from load_tool.history import ClientHistory, RunHistory
from load_tool.station import get_binary_path, run_command
from load_tool.workload import JsonObject


def compute_reference_answers(model_directory: Path, bodies: list[JsonObject]) -> list[list[int]]:
    output = run_command(
        *(get_binary_path(), "reference", "--model", model_directory),
        input_text="".join(json.dumps(body) + "\n" for body in bodies),
    )
    return [json.loads(line)["token_ids"] for line in output.splitlines()]


def _verify_answers(model_directory: Path, clients: list[ClientHistory]) -> list[list[int]]:
    """Returns the reference's answers, each at least up to its first difference."""
    bodies = [client.body | {"max_tokens": len(client.token_ids)} for client in clients]
    command = (get_binary_path(), "reference", "--model", model_directory)
    if "--verify" not in run_command(*command, "--help"):  # Version 0.4.0.
        return compute_reference_answers(model_directory, bodies)
    lines = (
        f"{json.dumps(body)}\t{json.dumps({'token_ids': client.token_ids})}\n"
        for body, client in zip(bodies, clients, strict=True)
    )
    output = run_command(*command, "--verify", input_text="".join(lines))
    return [json.loads(line)["token_ids"] for line in output.splitlines()]


def find_violations(history: RunHistory, model_directory: Path) -> list[str]:
    """Returns one line for each broken promise. A refusal breaks none."""
    answered = [client for client in history.clients if client.token_ids]
    # Requests with a common prefix become neighbors, so the reference still has it in its cache.
    answered.sort(key=lambda client: client.body["prompt"])
    expected_answers = _verify_answers(model_directory, answered)
    return [
        *_compare_answers(answered, expected_answers),
        *check_outcomes(history.clients),
        *check_station_events(history),
    ]


def check_station_events(history: RunHistory) -> list[str]:
    """Returns the violations that concern nodes: wrong or missing exclusions, and crashes."""
    crashes = [f"{name} ended without being killed" for name in history.crashed_nodes]
    return [*_check_exclusions(history), *crashes]


def _compare_answers(clients: list[ClientHistory], answers: list[list[int]]) -> Iterator[str]:
    for client, expected_answer in zip(clients, answers, strict=True):
        pairs = zip(client.token_ids, expected_answer, strict=True)
        for index, (token, expected_token) in enumerate(pairs):
            if token != expected_token:
                yield f"{client.id}: token {index} is {token}; the reference has {expected_token}"
                break


def check_outcomes(clients: list[ClientHistory]) -> Iterator[str]:
    request_id_by_client_id: dict[str, str] = {}
    for client in clients:
        token_count = len(client.token_ids)
        if client.outcome == "unfinished":
            yield f"{client.id}: no answer or refusal before the timeout, at token {token_count}"
        elif client.outcome == "invalid":
            yield f"{client.id}: invalid response: {client.error}"
        elif client.outcome == "completed" and token_count != client.body["max_tokens"]:
            yield f"{client.id}: completed with {token_count} of {client.body['max_tokens']} tokens"
        if client.request_id is not None:
            first_id = request_id_by_client_id.setdefault(client.id, client.request_id)
            if first_id != client.request_id:
                yield f"{client.id}: one idempotency key gave {first_id} and {client.request_id}"


def _check_exclusions(history: RunHistory) -> Iterator[str]:
    for device_id in history.excluded_devices:
        if device_id not in history.liars:
            yield f"honest device {device_id} was excluded"
    for device_id in history.expected_excluded_devices or []:
        if device_id not in history.excluded_devices:
            yield f"device {device_id} was not excluded"
