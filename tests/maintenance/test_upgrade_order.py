"""`codedlm upgrade` against a mock station, whose nodes can have an earlier version."""

import json
import re
import subprocess
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command

FORMER_VERSION = "0.2.0"
DEVICE_COUNT = 14
QUORUM_SIZE = 10


class MockStation:
    """Records each installation, and each start or end of the station's drain, in `events`."""

    def __init__(self, version):
        self.version = version
        self.urls = []
        self.coordinator_count = 3
        self.events = []
        self.upgraded_names = set()
        self.drained_ids = set()
        self.unavailable_ids = set()
        self.error_statuses = {}  # By path.
        self.is_drained = False
        self.has_one_protocol = True
        # The requests with a former mask end after this many polls while coordinator 2 is drained.
        self.former_poll_count = 0
        self.request_states = {}  # By id; "held" is listed as "queued".
        self.open_answer_count = 0
        self.on_request_list = lambda: None

    def get_version(self, name):
        return self.version if name in self.upgraded_names else FORMER_VERSION

    def format_coordinator(self, coordinator_id):
        if coordinator_id in self.unavailable_ids:
            return {"state": "unavailable", "version": None, "url": self.urls[coordinator_id]}
        version = self.get_version(f"coordinator {coordinator_id}")
        device_ids = [
            device_id
            for device_id in range(DEVICE_COUNT)
            if self.has_one_protocol or self.get_version(f"device {device_id}") == version
        ]
        return {
            "state": "ready" if len(device_ids) >= QUORUM_SIZE else "paused",
            "version": version,
            "url": self.urls[coordinator_id],
            "ready_devices": device_ids,
            "is_drained": coordinator_id in self.drained_ids,
        }

    def format_status(self, coordinator_id):
        devices = [
            {
                "state": "ready",
                "address": "127.0.0.1",
                "version": self.get_version(f"device {slot}"),
            }
            for slot in range(DEVICE_COUNT)
        ]
        return {
            "coordinator_id": coordinator_id,
            "code": {"n": DEVICE_COUNT, "k": 8, "f": 2},
            "model": {"digest": "00"},
            "coordinators": [
                self.format_coordinator(index) for index in range(self.coordinator_count)
            ],
            "devices": devices,
        }

    def handle_call(self, coordinator_id, method, path):
        if path == "/v1/status":
            return self.format_status(coordinator_id)
        if path == "/v1/requests":
            requests = [
                {"id": request_id, "state": state.replace("held", "queued")}
                for request_id, state in self.request_states.items()
            ]
            self.on_request_list()
            return {"data": requests}
        if path.endswith("/station") and self.is_drained != (method == "POST"):
            self.is_drained = method == "POST"
            self.events.append("drain" if self.is_drained else "resume")
        if path.endswith("/coordinator"):
            (self.drained_ids.add if method == "POST" else self.drained_ids.discard)(coordinator_id)
        if path == "/v1/boards" and 2 in self.drained_ids and self.former_poll_count > 0:
            self.former_poll_count -= 1
            if self.former_poll_count == 0:
                self.events.append("former requests end")
        return {
            "is_station_drained": self.is_drained,
            "is_coordinator_drained": coordinator_id in self.drained_ids,
            "former_mask_requests": min(self.former_poll_count, 1),
            "running_requests": list(self.request_states.values()).count("running"),
            "held_request_ids": [
                request_id for request_id, state in self.request_states.items() if state == "held"
            ],
            "owned_requests": 0,
            "open_answers": self.open_answer_count,
        }

    def install_packages(self, names):
        self.events.append(names)
        self.drained_ids -= {index for index in range(3) if f"coordinator {index}" in names}
        self.upgraded_names = self.upgraded_names | set(names)


def make_handler(station, coordinator_id):
    class Handler(BaseHTTPRequestHandler):
        def send_reply(self):
            body = json.dumps(station.handle_call(coordinator_id, self.command, self.path)).encode()
            self.send_response(station.error_statuses.get(self.path, 200))
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = do_DELETE = send_reply  # noqa: N815

        def log_message(self, *arguments):
            pass

    return Handler


@pytest.fixture
def station():
    mock = MockStation(run_command(get_binary_path(), "--version").split()[-1])
    with ExitStack() as stack:
        for coordinator_id in range(3):
            server = HTTPServer(("127.0.0.1", 0), make_handler(mock, coordinator_id))
            stack.enter_context(server)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            mock.urls.append(f"http://127.0.0.1:{server.server_port}")
        yield mock


def make_upgrade_command(station, directory, ssh_program):
    (directory / "package/DEBIAN").mkdir(parents=True, mode=0o755)
    (directory / "package/DEBIAN/control").write_text(
        f"Package: codedlm\nVersion: {station.version}\nArchitecture: all\n"
        "Maintainer: none\nDescription: empty\n"
    )
    run_command("dpkg-deb", "--build", directory / "package", directory / "codedlm.deb")
    command = [get_binary_path(), "upgrade", directory / "codedlm.deb", "--ssh", ssh_program]
    return [*command, "--url", station.urls[0], "--api-key", "key"]


def run_upgrade(station, directory):
    command = make_upgrade_command(station, directory, "true")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as upgrade:
        for line in upgrade.stderr:
            if line.startswith("upgrading "):
                station.install_packages(re.findall(r"\w+ \d+", line))
    assert upgrade.returncode == 0


def list_device_names(first_id):
    return [f"device {device_id}" for device_id in range(first_id, DEVICE_COUNT)]


def test_repeated_upgrade_keeps_the_drain_until_a_version_has_enough_devices(station, tmp_path):
    station.has_one_protocol = False
    station.upgraded_names = {"coordinator 0", "coordinator 1", *list_device_names(0)[:5]}
    station.is_drained = True
    run_upgrade(station, tmp_path)
    assert station.events == [list_device_names(5), "resume", ["coordinator 2"]]


@pytest.mark.parametrize("has_separate_host", [False, True])
def test_shared_board_with_two_addresses_gets_one_installation(
    station, tmp_path, has_separate_host
):
    station.upgraded_names = {"coordinator 0", "coordinator 2", *list_device_names(1)}
    names_by_address = {"127.0.0.2": ["coordinator 1"], "127.0.0.3": ["device 0"]}
    if not has_separate_host:
        names_by_address = dict.fromkeys(names_by_address, ("coordinator 1", "device 0"))
    address_file, ssh_program = tmp_path / "addresses", tmp_path / "ssh"
    address_file.touch()
    ssh_program.write_text(
        '#!/bin/sh\nwhile [ "$1" != -- ]; do shift; done\n'
        f'case "$3" in *--install*) echo "$2" >>"{address_file}" ;; esac\n'
    )
    ssh_program.chmod(0o755)

    def format_status(coordinator_id):
        for address in address_file.read_text().split():
            station.install_packages(names_by_address[address])
        status = MockStation.format_status(station, coordinator_id)
        status["coordinators"][1].update(board="coordinator-1", address="127.0.0.2")
        status["devices"][0].update(board="coordinator-1", address="127.0.0.3")
        return status

    station.format_status = format_status
    run_command(*make_upgrade_command(station, tmp_path, ssh_program))
    expected_addresses = ["127.0.0.2", "127.0.0.3"] if has_separate_host else ["127.0.0.2"]
    assert address_file.read_text().split() == expected_addresses


def test_last_former_coordinator_finishes_the_requests_of_its_mask_version(station, tmp_path):
    station.upgraded_names = set(list_device_names(0))
    station.former_poll_count = 5
    run_upgrade(station, tmp_path)
    expected = [["coordinator 0"], ["coordinator 1"], "former requests end", ["coordinator 2"]]
    assert station.events == expected


def test_drain_of_the_last_former_coordinator_fails_while_answers_wait_for_its_return(station):
    station.upgraded_names = {"coordinator 0", "coordinator 1"}
    station.unavailable_ids = {2}
    command = [get_binary_path(), "drain", "--coordinator", 2, "--timeout-seconds", 0]
    command += ["--url", station.urls[0], "--api-key", "key"]
    run_command(*command)
    station.former_poll_count = 1
    with pytest.raises(LoadToolError, match="coordinator 2 is down, so start it without"):
        run_command(*command)


def test_drain_of_a_coordinator_that_is_down_fails_if_the_waiting_answers_are_unknown(station):
    station.upgraded_names = {"coordinator 0", "coordinator 1"}
    station.unavailable_ids = {2}
    command = [get_binary_path(), "drain", "--coordinator", 2, "--timeout-seconds", 0]
    command += ["--url", station.urls[0], "--api-key", "key"]
    station.error_statuses = {"/v1/maintenance": 503}
    with pytest.raises(LoadToolError, match="HTTP 503"):
        run_command(*command)
    station.has_one_protocol = False
    station.upgraded_names = set(list_device_names(0))  # No coordinator counts such answers.
    run_command(*command)


def drain_former_coordinator(station, timeout_seconds):
    """One client waits on coordinator 1."""
    station.upgraded_names = {"coordinator 0"}
    station.open_answer_count = 1
    command = [get_binary_path(), "drain", "--coordinator", 1, "--timeout-seconds", timeout_seconds]
    run_command(*command, "--url", station.urls[0], "--api-key", "key")


@pytest.mark.parametrize("state", ["running", "queued"])
def test_held_request_does_not_end_the_drain_while_another_is_unfinished(station, state):
    station.request_states = {"first": state, "second": "held"}
    with pytest.raises(LoadToolError, match="1 clients wait on it"):
        drain_former_coordinator(station, 0)


@pytest.mark.xfail(
    reason="a former coordinator reports only the number of its clients",
    raises=pytest.fail.Exception,
    strict=True,
)
def test_held_request_does_not_end_the_drain_while_a_finished_answer_is_read(station):
    station.request_states = {"first": "completed", "second": "held"}
    with pytest.raises(LoadToolError, match="1 clients wait on it"):
        drain_former_coordinator(station, 0)


@pytest.mark.xfail(
    reason="a former coordinator reports no held requests", raises=LoadToolError, strict=True
)
def test_held_request_does_not_block_the_first_drain_of_an_upgrade(station):
    handle_call = station.handle_call

    def handle_former_call(*arguments):
        reply = handle_call(*arguments)
        reply.pop("held_request_ids", None)
        return reply

    station.handle_call = handle_former_call
    station.is_drained = True
    station.request_states = {"first": "held"}
    station.open_answer_count = 1
    command = [get_binary_path(), "drain", "--coordinator=0", "--timeout-seconds=0"]
    run_command(*command, "--url", station.urls[0], "--api-key", "key")
    assert station.drained_ids == {0}


def test_later_held_request_does_not_end_the_drain_while_an_earlier_one_is_queued(station):
    station.request_states = {"first": "queued", "second": "held"}
    next_states = iter(["queued", "running"])
    station.on_request_list = lambda: station.request_states.update(
        first=next(next_states, "completed"), third="held"
    )
    drain_former_coordinator(station, 60)
    assert station.request_states["first"] == "completed"


def test_drain_waits_neither_for_held_requests_nor_for_later_ones(station):
    station.request_states = {"first": "running", "second": "held"}
    station.on_request_list = lambda: station.request_states.update(
        first="completed", third="running"
    )
    drain_former_coordinator(station, 60)
    assert station.request_states["first"] == "completed"


def test_drained_former_coordinator_is_no_successor_of_one_that_is_down(station):
    station.upgraded_names = {"coordinator 0"}
    station.unavailable_ids = {2}
    station.former_poll_count = 1
    command = [get_binary_path(), "drain", "--coordinator", 2, "--timeout-seconds", 0]
    command += ["--url", station.urls[0], "--api-key", "key"]
    run_command(*command)
    station.drained_ids = {1}
    with pytest.raises(LoadToolError, match="coordinator 2 is down, so start it without"):
        run_command(*command)


def test_upgrade_without_an_outdated_node_ends_no_drain(station, tmp_path):
    station.upgraded_names = {
        *(f"coordinator {index}" for index in range(3)),
        *list_device_names(0),
    }
    station.is_drained = True
    run_upgrade(station, tmp_path)
    assert station.events == []


def test_upgrade_does_not_end_an_earlier_drain_of_the_operator(station, tmp_path):
    station.upgraded_names = set(list_device_names(0))
    station.is_drained = True
    run_upgrade(station, tmp_path)
    assert station.events == [["coordinator 0"], ["coordinator 1"], ["coordinator 2"]]


def test_upgrade_keeps_the_operators_drain_of_a_coordinator(station, tmp_path):
    station.has_one_protocol = False
    station.upgraded_names = {f"coordinator {index}" for index in range(3)}
    station.drained_ids = {1}
    run_upgrade(station, tmp_path)
    assert station.events == ["drain", list_device_names(0), "resume"]
    assert station.drained_ids == {1}


@pytest.mark.parametrize("coordinator_ids", [[0], [1, 0]])
def test_only_voter_is_upgraded_before_the_devices(station, tmp_path, coordinator_ids):
    station.has_one_protocol = False
    station.coordinator_count = len(coordinator_ids)
    run_upgrade(station, tmp_path)
    coordinator_events = [[f"coordinator {index}"] for index in coordinator_ids]
    assert station.events == [*coordinator_events, "drain", list_device_names(0), "resume"]
