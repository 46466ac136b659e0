"""Continuous load whose answers are compared with the reference of the model that gave them."""

import itertools
import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from load_tool.api_client import (
    CONNECTION_ERRORS,
    HttpStatusError,
    check_response_status,
    read_server_events,
)
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until

ANSWER_TIMEOUT_S = 600


def read_model_digest(model_directory):
    with (model_directory / "model.bin").open("rb") as file:
        return file.read(64)[32:].hex()


def read_fingerprint(model_directory):
    return read_model_digest(model_directory)[:16]


@dataclass
class Answer:
    body: dict
    request_id: str = ""
    fingerprint: str = ""
    token_ids: list = field(default_factory=list)
    reconnection_count: int = 0
    errors: list = field(default_factory=list)  # The time, URL and cause of each reconnection.
    is_resumed: bool = False  # Its stream broke after the acknowledgement.


class MaintenanceLoad:
    """Without `reconnects`, any error status or broken connection fails the load."""

    def __init__(self, replicas, reconnects, max_tokens):
        self.answers = []  # The complete ones.
        self.token_times = []
        self.stop_event = threading.Event()
        self.clients = []
        self._replicas = replicas
        self._reconnects = reconnects
        self._max_tokens = max_tokens
        self._seeds = itertools.count(time.monotonic_ns() // 1000)

    def make_body(self, client_index):
        seed = next(self._seeds)
        body = {"prompt": f"Field {seed}: " + "when to sow? " * 8, "seed": seed}
        body |= {"max_tokens": self._max_tokens, "ignore_eos": True, "temperature": 0.7}
        return body | {"return_token_ids": True, "stream": client_index % 2 == 0}

    def run_client(self, client_index):
        while not self.stop_event.is_set():
            answer = Answer(self.make_body(client_index))
            self.answers.append(self._fetch_answer(answer, client_index))

    def _fetch_answer(self, answer, replica_index):
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        while True:
            index = (replica_index + answer.reconnection_count) % len(self._replicas)
            try:
                self._read_answer(self._replicas[index], answer)
                return answer
            except CONNECTION_ERRORS as error:
                is_final = isinstance(error, HttpStatusError) and (
                    error.status != 503 or "request_refused" in str(error)
                )
                if is_final or not self._reconnects or time.monotonic() > deadline:
                    raise
                answer.errors.append((time.strftime("%T"), self._replicas[index].url, repr(error)))
            answer.reconnection_count += 1
            time.sleep(0.1)

    def _read_answer(self, replica, answer):
        if answer.request_id:
            answer.is_resumed = True
            call = ("GET", f"/v1/requests/{answer.request_id}/stream", None)
            headers = {"Last-Event-ID": str(len(answer.token_ids))}
        else:
            path = "/v1/chat/completions" if "messages" in answer.body else "/v1/completions"
            call = ("POST", path, answer.body)
            headers = {"Idempotency-Key": str(answer.body["seed"])} if self._reconnects else {}
        with replica.send_request(*call, headers, ANSWER_TIMEOUT_S) as response:
            check_response_status(response)
            if not answer.body["stream"]:
                self._record_chunk(answer, json.loads(response.read()))
                return
            answer.request_id = response.headers["X-Request-Id"]
            for event in read_server_events(response):
                if event.data == "[DONE]":
                    return
                if event.data is not None:
                    self._record_chunk(answer, json.loads(event.data))
        raise ConnectionError("the stream ended without an outcome")

    def _record_chunk(self, answer, chunk):
        assert "error" not in chunk, chunk
        answer.request_id, answer.fingerprint = chunk["id"], chunk["system_fingerprint"]
        answer.token_ids += chunk["choices"][0]["token_ids"]
        self.token_times.append(time.monotonic())

    def wait_for_answers(self, model_directory):
        """Waits for as many further answers of the model as there are clients."""
        first_index, fingerprint = len(self.answers), read_fingerprint(model_directory)

        def has_answers():
            for client in self.clients:
                if client.done():
                    client.result()
            counts = Counter(answer.fingerprint for answer in self.answers[first_index:])
            return counts[fingerprint] >= len(self.clients)

        wait_until(has_answers, f"model {fingerprint} answers", timeout_s=ANSWER_TIMEOUT_S)

    def check_answers(self, model_directories):
        directories = {read_fingerprint(directory): directory for directory in model_directories}
        assert {answer.fingerprint for answer in self.answers} == set(directories)
        for fingerprint, directory in directories.items():
            answers = [answer for answer in self.answers if answer.fingerprint == fingerprint]
            expected = compute_reference_answers(directory, [answer.body for answer in answers])
            assert [answer.token_ids for answer in answers] == expected
        self.print_summary()

    def print_summary(self):
        pause_s = max(end - start for start, end in itertools.pairwise(sorted(self.token_times)))
        reconnected_count = sum(answer.reconnection_count > 0 for answer in self.answers)
        print(
            f"{len(self.answers)} correct answers, {reconnected_count} after a reconnection; "
            f"longest time without a token: {pause_s:.1f} s"
        )


@contextmanager
def run_checked_load(
    replicas,
    model_directories,
    reconnects=False,
    client_count=6,
    max_tokens=60,
    load_class=MaintenanceLoad,
):
    """Yields once the first model answers. On exit, waits for the last, and checks all answers."""
    load = load_class(replicas, reconnects, max_tokens)
    with ThreadPoolExecutor(client_count) as pool:
        load.clients = [pool.submit(load.run_client, index) for index in range(client_count)]
        try:
            load.wait_for_answers(model_directories[0])
            yield load
            load.wait_for_answers(model_directories[-1])
        finally:
            load.stop_event.set()
    for client in load.clients:
        client.result()
    load.check_answers(model_directories)
