"""Runs concurrent clients, samples the status, and then audits every request on every replica."""

import os
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from promise_check.api_client import ApiClient, StationAddress
from promise_check.batches import run_batch
from promise_check.chats import run_chat
from promise_check.record import (
    ACTIVE_STATES,
    EVIDENCE_DIRECTORY_NAME,
    RECORD_FILE_NAME,
    Exchange,
    Json,
    Operation,
    RecordWriter,
)
from promise_check.request_driver import (
    RETRY_DELAY_S,
    RequestDriver,
    is_retryable,
    send_with_retries,
)
from promise_check.traffic import RequestGenerator, TrafficOptions

STATUS_INTERVAL_S = 1.0
RECEIPT_STRIDE = 4
EXTENSION_S = 5.0


@dataclass(frozen=True)
class Timeouts:
    """`drain_s` bounds the open requests after `duration_s`, and then the audit.

    `audit_result_s` bounds the wait for the station's own audits. With 0, they are not checked.
    """

    duration_s: float = 60.0
    drain_s: float = 180.0
    socket_s: float = 20.0
    audit_result_s: float = 0.0


class Recorder:
    """One recording. All replicas must be reachable again before the drain timeout ends.

    The traffic outlasts `duration_s` until `should_extend` has been false for EXTENSION_S.
    """

    def __init__(
        self,
        client: ApiClient,
        traffic: TrafficOptions,
        timeouts: Timeouts,
        should_extend: Callable[[], bool],
    ) -> None:
        self._should_extend = should_extend
        self._end_time_s = 0.0
        self._client = client
        self._traffic = traffic
        self._timeouts = timeouts
        self._run_id = uuid.uuid4().hex[:8]  # Keeps idempotency keys unique when a seed is reused.
        self._stop_sampling = threading.Event()

    def record_traffic(self) -> None:
        model = self._fetch_model()
        self._end_time_s = time.time() + self._timeouts.duration_s
        urls, traffic = self._client.urls, self._traffic
        functions = (
            [self._run_client] * traffic.client_count
            + [self._run_chat_client] * traffic.chat_client_count
            + [self._run_batch_client] * traffic.batch_count
        )
        with ThreadPoolExecutor(len(functions) + 2 * len(urls)) as executor:
            samplers = [executor.submit(self._sample_status, url) for url in urls]
            try:
                clients = [
                    executor.submit(run_client, model, client_index)
                    for client_index, run_client in enumerate(functions)
                ]
                request_ids = {key: value for item in clients for key, value in item.result()}
                list(executor.map(lambda url: self._audit_replica(url, request_ids), urls))
                if self._timeouts.audit_result_s > 0:
                    self._record_audit_results(request_ids)
            finally:
                self._stop_sampling.set()
            for sampler in samplers:
                sampler.result()

    def _update_end_time(self) -> float:
        if self._should_extend():
            self._end_time_s = max(self._end_time_s, time.time() + EXTENSION_S)
        return self._end_time_s

    def _fetch_model(self) -> Json:
        exchange = self._client.send_request(Exchange("models", self._client.urls[0]), "/v1/models")
        if exchange.status_code != 200 or exchange.response_body is None:
            cause = exchange.transport_error or exchange.response_body
            raise ConnectionError(f"GET {exchange.url}/v1/models failed: {cause}")
        return dict(exchange.response_body["data"][0])

    def _run_client(self, model: Json, client_index: int) -> list[tuple[str, str]]:
        """Returns the key and the id of each acknowledged request."""
        generator = RequestGenerator(self._traffic, model, client_index)
        acknowledged: list[tuple[str, str]] = []
        conversation: list[int] = []
        request_count = 0
        while request_count == 0 or time.time() < self._update_end_time():
            behavior, body = generator.draw_behavior(), generator.draw_body(conversation)
            key = f"{self._run_id}-{client_index}-{request_count}-{behavior.value}"
            driver = RequestDriver(
                self._client, key, body, self._end_time_s + self._timeouts.drain_s
            )
            driver.run_behavior(behavior)
            if driver.request_id is not None:
                acknowledged.append((key, driver.request_id))
            conversation = body["prompt"] + driver.token_ids
            request_count += 1
            time.sleep(generator.draw_think_time_s())
        return acknowledged

    def _run_chat_client(self, model: Json, client_index: int) -> list[tuple[str, str]]:
        generator = RequestGenerator(self._traffic, model, client_index)
        request_ids: dict[str, str | None] = {}
        while not request_ids or time.time() < self._update_end_time():
            key = f"{self._run_id}-{client_index}-{len(request_ids)}-chat"
            deadline_s = self._end_time_s + self._timeouts.drain_s
            request_ids[key] = run_chat(self._client, key, generator, deadline_s)
            time.sleep(generator.draw_think_time_s())
        return [(key, request_id) for key, request_id in request_ids.items() if request_id]

    def _run_batch_client(self, model: Json, client_index: int) -> list[tuple[str, str]]:
        traffic = self._traffic
        batch_index = client_index - traffic.client_count - traffic.chat_client_count
        time.sleep(self._timeouts.duration_s * batch_index / traffic.batch_count)
        lines = RequestGenerator(traffic, model, client_index).draw_batch_lines()
        key = f"{self._run_id}-{client_index}-batch"
        run_batch(self._client, key, lines, self._end_time_s + self._timeouts.drain_s)
        return []

    def _record_audit_results(self, request_ids: dict[str, str]) -> None:
        deadline_s = time.time() + self._timeouts.audit_result_s
        for index, (key, request_id) in enumerate(request_ids.items()):
            state = self._wait_for_audit("audit_state", key, request_id, deadline_s)
            has_receipt = (state.get("state"), state.get("audit")) == ("completed", "passed")
            if has_receipt and index % RECEIPT_STRIDE == 0:
                path = f"/v1/requests/{request_id}/receipt"
                send_with_retries(self._client, Exchange("receipt", "", key), path, deadline_s)
            while state.get("correction"):
                state = self._wait_for_audit("correction", key, state["correction"], deadline_s)

    def _wait_for_audit(
        self, operation: Operation, key: str, request_id: str, deadline_s: float
    ) -> Json:
        while True:
            exchange, path = Exchange(operation, "", key), f"/v1/requests/{request_id}"
            state = send_with_retries(self._client, exchange, path, deadline_s).response_body or {}
            is_open = state.get("audit") == "pending" or state.get("state") in ACTIVE_STATES
            if not is_open or time.time() > deadline_s:
                return state
            time.sleep(RETRY_DELAY_S)

    def _sample_status(self, url: str) -> None:
        while True:
            is_last_sample = self._stop_sampling.wait(STATUS_INTERVAL_S)
            self._client.send_request(Exchange("status", url), "/v1/status")
            if is_last_sample:
                return

    def _audit_replica(self, url: str, request_ids: dict[str, str]) -> None:
        deadline_s = time.time() + self._timeouts.drain_s
        for key, request_id in request_ids.items():
            while True:
                exchange = Exchange("audit", url, key)
                self._client.send_request(exchange, f"/v1/requests/{request_id}")
                is_active = (exchange.response_body or {}).get("state") in ACTIVE_STATES
                if time.time() > deadline_s and exchange.status_code is None:
                    return
                if time.time() > deadline_s or not (is_active or is_retryable(exchange)):
                    break
                time.sleep(RETRY_DELAY_S)


def download_evidence(binary_path: Path, station: StationAddress, directory: Path) -> None:
    """A failed download is not raised: the P5 check reports each missing file."""
    command = [str(binary_path), "evidence", "list", "--download", str(directory)]
    for url in station.urls:
        command += ["--url", url]
    if station.ca_file is not None:
        command += ["--ca-file", str(station.ca_file)]
    subprocess.run(command, env=os.environ | {"CODEDLM_API_KEY": station.api_key}, check=False)


def record_station(
    binary_path: Path,
    station: StationAddress,
    traffic: TrafficOptions,
    timeouts: Timeouts,
    output_directory: Path,
    should_extend: Callable[[], bool] = lambda: False,
) -> None:
    """Writes the record and the station's evidence files to `output_directory`."""
    output_directory.mkdir(parents=True, exist_ok=True)
    record_path = output_directory / RECORD_FILE_NAME
    with closing(RecordWriter(record_path, station.urls, traffic.seed)) as writer:
        client = ApiClient(station, writer, timeouts.socket_s)
        Recorder(client, traffic, timeouts, should_extend).record_traffic()
    download_evidence(binary_path, station, output_directory / EVIDENCE_DIRECTORY_NAME)
