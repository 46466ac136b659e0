"""Runs one station of a plan and its users on this host, and writes what the users received."""

import dataclasses
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.pool import ThreadPool
from pathlib import Path

from load_tool.api_client import CONNECTION_ERRORS, ApiClient, HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path
from load_tool.workload import JsonObject
from surge_benchmark.answers import Answer, measure_pass_s, stream_answer
from surge_benchmark.plan import (
    BUSY_STATION_INDEX,
    Question,
    format_station_name,
    make_throttle,
    read_plan,
)
from surge_benchmark.preparation import COORDINATOR_COUNT, get_api_port

POLL_PERIOD_S = 1
# The station has seen every peer by then, and the proxy starts.
PROXY_LEAD_S = 8


def get_result_path(output_directory: Path, station_index: int) -> Path:
    return output_directory / f"{format_station_name(station_index)}.json"


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class StationRun:
    def __init__(
        self, directory: Path, index: int, data_directory: Path, output_directory: Path
    ) -> None:
        self._plan = read_plan(directory)
        self._index = index
        self._name = format_station_name(index)
        self._data_directory = data_directory / self._name
        self._output_directory = output_directory
        self._ca_path = directory / "cooperative/root-ca.pem"
        ports = [get_api_port(self._plan.settings, n) for n in range(COORDINATOR_COUNT)]
        self._urls = [f"https://{self._plan.hosts[index]}:{port}" for port in ports]
        self._tls_context = ssl.create_default_context(cafile=self._ca_path)
        self._nodes: list[subprocess.Popen[bytes]] = []
        output_directory.mkdir(parents=True, exist_ok=True)
        shutil.copytree(directory / "model", self._data_directory / "model")
        station_directory = self._data_directory / "station"
        shutil.copytree(directory / "cooperative/stations" / self._name, station_directory)
        settings, slowness = self._plan.settings, self._plan.get_slowness(index)
        throttle = make_throttle(settings.stall_ms * slowness, settings.link_mbit_per_s / slowness)
        (station_directory / "device-0/data").mkdir()
        fault_path = station_directory / "device-0/data/fault.json"
        fault_path.write_text(json.dumps({"throttle": throttle}))

    def run_plan(self, start_time: float) -> None:
        """Serves the other stations until the plan's timeout, or until SIGTERM."""
        end_time = start_time + self._plan.settings.timeout_s
        try:
            self._start_nodes()
            pass_s = self._wait_until_ready(start_time - PROXY_LEAD_S)
            result = {"pass_s": pass_s, "answers": self._run_users(start_time, end_time)}
            path = get_result_path(self._output_directory, self._index)
            path.with_suffix(".new").write_text(json.dumps(result))
            path.with_suffix(".new").replace(path)
            sleep_until(end_time)
        finally:
            self._kill_nodes()

    def _start_process(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        """The process leads a group, which a coordinator's etcd member is part of."""
        with (self._output_directory / f"{self._name}-{name}.log").open("ab") as log:
            return subprocess.Popen(
                [str(argument) for argument in command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | {"XDG_CACHE_HOME": str(self._data_directory.resolve())},
            )

    def _start_nodes(self) -> None:
        binary, directory = get_binary_path(), self._data_directory / "station"
        for name in (f"coordinator-{n}" for n in range(COORDINATOR_COUNT)):
            config = ("--config", directory / name / "coordinator.toml")
            self._nodes.append(self._start_process(name, binary, "coordinator", *config))
        config = ("--config", directory / "device-0/device.toml")
        device_binary = binary.with_name("codedlm-faulty-device")
        self._nodes.append(self._start_process("device", device_binary, *config))

    def _signal_nodes(self, signal_number: signal.Signals) -> None:
        for node in self._nodes:
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal_number)

    def _kill_nodes(self) -> None:
        self._signal_nodes(signal.SIGKILL)
        while self._nodes:
            self._nodes.pop().wait()

    def _connect(self, api_key: str, coordinator_id: int = 0) -> ApiClient:
        return ApiClient(self._urls[coordinator_id], api_key, self._tls_context)

    def _wait_until_ready(self, deadline: float) -> float:
        """Returns the token gap of a single answer, which also gives the station a speed."""
        client = self._connect(self._plan.questions[0].api_key)

        def is_ready(peer_count: int) -> bool:
            time.sleep(POLL_PERIOD_S)
            with suppress(*CONNECTION_ERRORS):
                status = client.fetch_json("/v1/status", timeout_s=5)
                ready_count = sum(peer["state"] == "ready" for peer in status["peers"])
                return status["health"] == "ok" and ready_count >= peer_count
            return False

        timeout_s = deadline - time.time()
        wait_until(lambda: is_ready(len(self._plan.hosts) - 1), "all peers are ready", timeout_s)
        body = {"prompt": [1], "max_tokens": 24, "ignore_eos": True}
        answer = stream_answer(client, body, max(deadline - time.time(), 1))
        if answer.completion_s is None or time.time() > deadline:
            raise LoadToolError(f"{self._name} is not ready before the start time: {answer.error}")
        sleep_until(deadline)
        return measure_pass_s([answer])

    @contextmanager
    def _start_proxy(self) -> Iterator[str]:
        """Yields the URL of a proxy that knows only this station's addresses."""
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        command = [get_binary_path(), "proxy", "--port", 0, "--url", ",".join(self._urls)]
        command += ["--ca-file", self._ca_path, "--api-key", self._plan.questions[0].api_key]
        retry_s = round(self._plan.settings.timeout_s)
        proxy = self._start_process("proxy", *command, "--retry-seconds", retry_s)
        log_path = self._output_directory / f"{self._name}-proxy.log"
        try:
            wait_until(lambda: "/v1\n" in log_path.read_text(), "the proxy listens", 60)
            yield log_path.read_text().partition("/v1\n")[0].split()[-1]
        finally:
            proxy.kill()
            proxy.wait()

    def _run_outage(self, start_time: float) -> None:
        """A stopped process closes no connection, like a board without power."""
        settings = self._plan.settings
        sleep_until(start_time + settings.dark_at_s)
        self._signal_nodes(signal.SIGSTOP)
        sleep_until(start_time + settings.dark_at_s + settings.dark_for_s)
        self._kill_nodes()
        self._start_nodes()

    def _fetch_home_copy(self, question: Question, answer: Answer, deadline: float) -> object:
        """Returns the tokens that this station has for a finished request, or why it has none."""
        client = self._connect(question.api_key, question.body["seed"] % COORDINATOR_COUNT)
        while answer.request_id is not None and time.time() < deadline:
            try:
                state = client.fetch_json(f"/v1/requests/{answer.request_id}")
                if state["state"] not in ("queued", "running"):
                    return state["token_ids"] if state["state"] == "completed" else state["state"]
            except CONNECTION_ERRORS as error:
                if isinstance(error, HttpStatusError) and error.status == 404:
                    return "absent"
            time.sleep(5 * POLL_PERIOD_S)  # A request stays read for 10 s.
        return "unfinished"

    def _run_users(self, start_time: float, end_time: float) -> list[JsonObject]:
        all_questions = enumerate(self._plan.questions)
        questions = {n: each for n, each in all_questions if each.station_index == self._index}

        def ask_question(question: Question) -> Answer:
            sleep_until(start_time + question.arrival_s)
            client = ApiClient(proxy_url, question.api_key)
            return stream_answer(client, question.body, end_time - time.time())

        def describe_answer(index: int, answer: Answer) -> JsonObject:
            copy = self._fetch_home_copy(questions[index], answer, end_time)
            return {"question_index": index, "home_copy": copy} | dataclasses.asdict(answer)

        pool = ThreadPool(len(questions) + 1)  # Its threads do not delay the end after SIGTERM.
        with self._start_proxy() as proxy_url:
            answers = pool.map_async(ask_question, questions.values(), chunksize=1)
            if self._index == BUSY_STATION_INDEX and self._plan.settings.dark_for_s > 0:
                self._run_outage(start_time)
            return pool.starmap(describe_answer, zip(questions, answers.get(), strict=True), 1)
