"""`codedlm init` and `replace`, with one loopback address for each coordinator's host."""

import http.client
import random
import shutil
import ssl
import subprocess
from contextlib import ExitStack, closing

import pytest

from load_tool.api_client import CONNECTION_ERRORS, ApiClient, HttpStatusError
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until
from load_tool.station import Station, get_binary_path, run_command

API_PORT = 8443
ETCD_CLIENT_PORT = 7404
DEVICE_COUNT = 4


class Deployment:
    """Copies each node's directory away from the station's directory, and runs it there."""

    def __init__(self, directory, model, stack):
        self._directory, self._stack = directory, stack
        self.station_directory = directory / "station"
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.hosts = [f"{subnet}.{index}" for index in (1, 2, 3)]
        run_command(
            *(get_binary_path(), "init", "--directory", self.station_directory),
            *("--coordinator", ",".join(self.hosts), "--devices", DEVICE_COUNT, "-k", 2, "-f", 1),
            *("--coordinator-option", f"model_directory={model}", "data_directory=data"),
            *("--coordinator-option", "use_https=true", "thread_count=1"),
            *("--device-option", "data_directory=data", "thread_count=1"),
        )
        authority = self.station_directory / "authority"
        self.ca_file = authority / "coordinator-ca.pem"
        self.api = Station(
            [f"https://{host}:{API_PORT}" for host in self.hosts],
            (authority / "api-key").read_text().strip(),
            self.ca_file,
        )
        self.coordinators = [
            self.start_node("coordinator", index, f"board-c{index}") for index in range(3)
        ]
        self.devices = [
            self.start_node("device", slot, f"board-d{slot}") for slot in range(DEVICE_COUNT)
        ]
        self.wait_for_device_states(["ready"] * DEVICE_COUNT)

    def start_node(self, role, index, board_name, *, installs_files=True):
        board = self._directory / board_name
        config_file = board / f"{role}.toml"
        if installs_files:
            shutil.copytree(self.station_directory / f"{role}-{index}", board, dirs_exist_ok=True)
            if role == "coordinator":
                listen_line = f"listen_address = '{self.hosts[index]}'\n"
                config_file.write_text(listen_line + config_file.read_text())
        with (board / "log").open("ab") as log:
            command = [get_binary_path(), role, "--config", config_file]
            process = self._stack.enter_context(subprocess.Popen(command, stderr=log))
        self._stack.callback(process.kill)
        return process

    def read_log(self, board_name):
        return (self._directory / board_name / "log").read_text()

    def wait_for_device_states(self, expected_states):
        """Also waits until every coordinator serves requests."""

        def get_states():
            try:
                for replica in self.api.replicas:
                    replica.fetch_text("/healthz")
            except CONNECTION_ERRORS:
                return None
            statuses = self.api.fetch_statuses()
            return [[device["state"] for device in status["devices"]] for status in statuses]

        wait_until(lambda: get_states() == [expected_states] * 3, f"devices are {expected_states}")

    def create_node_context(self, node_name):
        context = ssl.create_default_context(cafile=self.ca_file)
        node_directory = self.station_directory / node_name
        context.load_cert_chain(node_directory / "certificate.pem", node_directory / "key.pem")
        return context


@pytest.fixture
def deployment(tiny_model, tmp_path):
    with ExitStack() as stack:
        yield Deployment(tmp_path, tiny_model, stack)


def fetch_checked_answer(deployment, model):
    request = {"prompt": "Maize", "max_tokens": 16, "seed": 1, "return_token_ids": True}
    answer = deployment.api.replicas[1].fetch_json("/v1/completions", "POST", request)
    assert answer["choices"][0]["token_ids"] == compute_reference_answers(model, [request])[0]
    return answer


def fetch_etcd_version(host, context):
    connection = http.client.HTTPSConnection(host, ETCD_CLIENT_PORT, timeout=30, context=context)
    with closing(connection):
        connection.request("GET", "/version")
        return connection.getresponse().read()


def test_serves_https_and_gives_a_device_no_other_access(deployment, tiny_model):
    fetch_checked_answer(deployment, tiny_model)
    host = deployment.hosts[0]
    device_context = deployment.create_node_context("device-0")
    assert b"etcd" in fetch_etcd_version(host, deployment.create_node_context("coordinator-1"))
    with pytest.raises(CONNECTION_ERRORS):
        fetch_etcd_version(host, device_context)
    with pytest.raises(HttpStatusError, match=r"HTTP 400.*plain HTTP was sent to an HTTPS port"):
        ApiClient(f"http://{deployment.hosts[0]}:{API_PORT}", "").fetch_json("/healthz")
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        ApiClient(f"https://{host}:{API_PORT}", "", device_context).fetch_json("/v1/status")


def test_a_replacement_revokes_the_old_board_also_from_a_backup(deployment):
    station_directory = deployment.station_directory
    backup_directory = shutil.copytree(station_directory, station_directory.with_name("backup"))
    run_command(get_binary_path(), "replace", "--directory", station_directory, "--device", 2)
    deployment.devices[2].kill()
    deployment.wait_for_device_states(["ready", "ready", "unavailable", "ready"])
    new_device = deployment.start_node("device", 2, "new-board")
    deployment.wait_for_device_states(["ready"] * DEVICE_COUNT)

    new_device.kill()
    deployment.wait_for_device_states(["ready", "ready", "unavailable", "ready"])
    deployment.start_node("device", 2, "board-d2", installs_files=False)
    for index in range(3):
        wait_until(
            lambda index=index: "device 2 is revoked" in deployment.read_log(f"board-c{index}"),
            f"coordinator {index} refuses the old board",
        )
    deployment.wait_for_device_states(["ready", "ready", "unavailable", "ready"])
    wait_until(
        lambda: "this node's generation is revoked" in deployment.read_log("board-d2"),
        "the old board learns why it is refused",
    )

    shutil.copytree(backup_directory, station_directory, dirs_exist_ok=True)
    report = run_command(
        get_binary_path(), "replace", "--directory", station_directory, "--device", 2
    )
    assert "(generation 2)" in report
    deployment.start_node("device", 2, "third-board")
    deployment.wait_for_device_states(["ready"] * DEVICE_COUNT)


def test_enroll_adds_a_device_and_keeps_the_requests(deployment, tiny_model):
    request_id = fetch_checked_answer(deployment, tiny_model)["id"]
    spec_file = deployment.station_directory / "station.toml"
    spec_file.write_text(spec_file.read_text().replace("device_count = 4", "device_count = 5"))
    run_command(get_binary_path(), "enroll", "--directory", deployment.station_directory)
    for coordinator in deployment.coordinators:
        coordinator.terminate()
        coordinator.wait()
    deployment.start_node("device", 4, "board-d4")
    for index in range(3):
        deployment.start_node("coordinator", index, f"board-c{index}")
    deployment.wait_for_device_states(["ready"] * 5)
    fetch_checked_answer(deployment, tiny_model)
    assert deployment.api.replicas[0].fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_a_replacement_coordinator_catches_up(deployment, tiny_model):
    request_id = fetch_checked_answer(deployment, tiny_model)["id"]
    deployment.coordinators[1].kill()
    deployment.coordinators[1].wait()
    station_directory = deployment.station_directory
    run_command(get_binary_path(), "replace", "--directory", station_directory, "--coordinator", 1)
    deployment.start_node("coordinator", 1, "new-board")
    deployment.wait_for_device_states(["ready"] * DEVICE_COUNT)
    fetch_checked_answer(deployment, tiny_model)
    assert deployment.api.replicas[1].fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_coordinators_from_a_backup_join_without_the_store(deployment, tiny_model, tmp_path):
    def replace_coordinator(index, board_name):
        directory = deployment.station_directory
        run_command(get_binary_path(), "replace", "--directory", directory, "--coordinator", index)
        deployment.coordinators[index] = deployment.start_node("coordinator", index, board_name)

    def kill_coordinator(index):
        deployment.coordinators[index].kill()
        deployment.coordinators[index].wait()

    def count_admissions():
        return len(deployment.api.replicas[0].fetch_json("/v1/boards")["admissions"])

    backup = shutil.copytree(deployment.station_directory, tmp_path / "backup")
    kill_coordinator(1)
    replace_coordinator(1, "second-board")
    deployment.wait_for_device_states(["ready"] * DEVICE_COUNT)
    wait_until(count_admissions, "the first replacement is recorded")

    deployment.station_directory = backup
    for index in (1, 2):
        kill_coordinator(index)
    for index in (1, 2):
        replace_coordinator(index, f"backup-board-{index}")
    deployment.wait_for_device_states(["ready"] * DEVICE_COUNT)
    # A repeated generation would get no admission, and so keep its predecessor's cache epoch.
    wait_until(lambda: count_admissions() == 3, "both replacements are recorded")
    fetch_checked_answer(deployment, tiny_model)
