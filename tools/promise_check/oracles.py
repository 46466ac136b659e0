"""Runs `codedlm reference`, `codedlm verify` and `codedlm evidence verify`."""

import json
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promise_check.history import RequestHistory
from promise_check.record import Json

BATCH_REQUEST_COUNT = 8
REPLAY_STRIDE = 4


def get_submitted_bodies(histories: list[RequestHistory]) -> dict[str, Json]:
    """Returns the body with its seed by key, for each request that showed a token or an end."""
    return {
        item.key: item.get_body() | {"seed": item.get_seed()}
        for item in histories
        if item.observations and item.get_seed() is not None
    }


def get_replay_bodies(histories: list[RequestHistory]) -> dict[str, Json]:
    """Returns the `request` member of the audit's response by key, for a sample of the requests."""
    return {
        item.key: final.exchange.response_body["request"]
        for item in histories[::REPLAY_STRIDE]
        if (final := item.get_final_observation()) and final.exchange.response_body
    }


def compute_reference_answers(
    binary_path: Path, model_directory: Path, bodies: dict[str, Json]
) -> dict[str, list[int]]:
    """Returns the reference's token ids for each key of `bodies`."""

    def compute_batch(batch: list[str]) -> list[list[int]]:
        lines = [json.dumps(bodies[key]) + "\n" for key in batch]
        output = subprocess.check_output(
            [binary_path, "reference", "--model", model_directory, "--threads", "1"],
            input="".join(lines),
            text=True,
        )
        return [json.loads(line)["token_ids"] for line in output.splitlines()]

    # Sorting by prompt puts shared prefixes in one batch, where the reference computes them once.
    keys = sorted(
        bodies, key=lambda key: str(bodies[key].get("prompt", bodies[key].get("messages")))
    )
    batches = [
        keys[index : index + BATCH_REQUEST_COUNT]
        for index in range(0, len(keys), BATCH_REQUEST_COUNT)
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        answers = [answer for batch in executor.map(compute_batch, batches) for answer in batch]
    return dict(zip(keys, answers, strict=True))


def verify_receipts(
    binary_path: Path, model_directory: Path, histories: list[RequestHistory]
) -> frozenset[str]:
    """Returns the keys whose receipts `codedlm verify` accepts."""

    def verify_receipt(receipt: Json) -> bool:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
            json.dump(receipt, file)
            file.flush()
            command = [str(binary_path), "verify", file.name, "--model", str(model_directory)]
            return subprocess.run(command, capture_output=True, check=False).returncode == 0

    receipts = ((item.key, item.get_last_response("receipt")) for item in histories)
    return frozenset(key for key, receipt in receipts if receipt and verify_receipt(receipt))


def verify_evidence_files(
    binary_path: Path, model_directory: Path, evidence_directory: Path
) -> dict[str, tuple[int, int]]:
    """Returns the accused (device, generation) by file name, for the files that verify."""
    accused = {}
    for path in sorted(evidence_directory.glob("*")):
        result = subprocess.run(
            [binary_path, "evidence", "verify", path, "--model", model_directory],
            capture_output=True,
            text=True,
            check=False,
        )
        match = re.match(r"verified: device (\d+) \(generation (\d+)\)", result.stdout)
        if result.returncode == 0 and match:
            accused[path.name] = (int(match[1]), int(match[2]))
    return accused
