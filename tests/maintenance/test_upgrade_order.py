"""`codedlm upgrade` against a mock station, whose nodes can have release 0.5.0."""

import itertools
import json
import re
import subprocess
import threading
from contextlib import ExitStack, nullcontext
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command

LEGACY_VERSION = "0.5.0"
DEVICE_COUNT = 14
COORDINATOR_NAMES = [f"coordinator {index}" for index in range(3)]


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
        self.is_drained = False
        self.is_upgrade_drain = False
        self.has_had_upgrade_drain = False
        self.legacy_version = LEGACY_VERSION
        self.data_shard_count = 8  # With 10, no device is safe to restart.
        self.can_raise_version = True
        self.open_answer_count = 0
        self.open_held_answer_count = 0

    def get_version(self, name):
        return self.version if name in self.upgraded_names else self.legacy_version

    def format_coordinator(self, coordinator_id):
        if coordinator_id in self.unavailable_ids:
            return {"state": "unavailable", "version": None, "url": self.urls[coordinator_id]}
        return {
            "state": "ready",
            "version": self.get_version(f"coordinator {coordinator_id}"),
            "url": self.urls[coordinator_id],
            "address": "127.0.0.1",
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
        names = {f"coordinator {index}" for index in range(self.coordinator_count)}
        is_raised = self.can_raise_version and names <= self.upgraded_names
        return {
            "coordinator_id": coordinator_id,
            "cluster_version": 6 if is_raised else 5 if self.legacy_version == "0.5.0" else 4,
            "requests": {"queued": 0, "running": 0},
            "code": {"n": DEVICE_COUNT, "k": self.data_shard_count, "f": 2},
            "model": {"digest": "00"},
            "coordinators": [
                self.format_coordinator(index) for index in range(self.coordinator_count)
            ],
            "devices": devices,
        }

    def handle_call(self, coordinator_id, method, path, body):
        if path == "/v1/status":
            return self.format_status(coordinator_id)
        if path.endswith("/station") and self.is_drained != (method == "POST"):
            self.is_drained = method == "POST"
            self.is_upgrade_drain = json.loads(body or "{}").get("is_upgrade_drain", False)
            self.has_had_upgrade_drain |= self.is_upgrade_drain
            self.events.append("drain" if self.is_drained else "resume")
        if path.endswith("/coordinator"):
            (self.drained_ids.add if method == "POST" else self.drained_ids.discard)(coordinator_id)
        if path.endswith("/revision"):
            return {"revision": 1}
        return {
            "is_station_drained": self.is_drained,
            "is_upgrade_drain": self.is_upgrade_drain,
            "is_coordinator_drained": coordinator_id in self.drained_ids,
            "running_requests": 0,
            "owned_requests": 0,
            "open_answers": self.open_answer_count,
            "open_held_answers": self.open_held_answer_count,
        }

    def install_packages(self, names):
        self.events.append(names)
        self.drained_ids -= {index for index in range(3) if f"coordinator {index}" in names}
        self.upgraded_names = self.upgraded_names | set(names)


def make_handler(station, coordinator_id):
    class Handler(BaseHTTPRequestHandler):
        def send_reply(self):
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            reply = station.handle_call(coordinator_id, self.command, self.path, content)
            body = json.dumps(reply).encode()
            self.send_response(200)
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


def run_upgrade(station, directory, *options):
    command = [*make_upgrade_command(station, directory, "true"), *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as upgrade:
        for line in upgrade.stderr:
            if line.startswith("upgrading "):
                station.install_packages(re.findall(r"\w+ \d+", line))
    assert upgrade.returncode == 0


def list_device_names(first_id):
    return [f"device {device_id}" for device_id in range(first_id, DEVICE_COUNT)]


def run_drain(station, *arguments, timeout_seconds=0):
    command = [get_binary_path(), "drain", *arguments, "--timeout-seconds", timeout_seconds]
    run_command(*command, "--url", station.urls[0], "--api-key", "key")


@pytest.mark.parametrize("work", ["answer", "audit", "paused audit"])
def test_work_of_a_legacy_coordinator_is_progress_of_a_drain(station, work):
    station.open_answer_count = 1
    poll_counts = itertools.count(1)

    def format_status(coordinator_id):
        status = MockStation.format_status(station, coordinator_id)
        count = next(poll_counts) if station.drained_ids else 0
        station.open_answer_count = int(count < 12)  # At 5 polls a second, twice the timeout.
        status["coordinators"][1]["generated_tokens"] = count if work == "answer" else 0
        status["audits"] = {"longest_wait_seconds": 0 if work == "answer" else count}
        return status | {"health": "paused" if work == "paused audit" else "ok"}

    station.format_status = format_status
    failure = pytest.raises(LoadToolError, match="no progress for 1 s")
    with failure if work == "paused audit" else nullcontext():
        run_drain(station, "--coordinator", 0, timeout_seconds=1)


@pytest.mark.parametrize("failure_count", [1, 2])
def test_one_device_that_cannot_install_the_package_blocks_no_other(
    station, tmp_path, failure_count
):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(3)}
    failure_file, ssh_program = tmp_path / "failure", tmp_path / "ssh"
    failure_file.write_text("failure\n" * failure_count)
    ssh_program.write_text(
        '#!/bin/sh\ncase "$*" in *--install*) ;; *) exit 0 ;; esac\n'
        f'[ -s "{failure_file}" ] || exit 0\nsed -i 1d "{failure_file}"\nexit 1\n'
    )
    ssh_program.chmod(0o755)
    command = make_upgrade_command(station, tmp_path, ssh_program)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as upgrade:
        for line in upgrade.stderr:
            name = line.removeprefix("upgrading ").strip()
            if name in list_device_names(failure_count):
                station.install_packages([name])
    assert upgrade.returncode == 1
    assert "device 0: cannot install the package" in line
    assert station.events == ([["device 1"], ["device 2"]] if failure_count == 1 else [])


def test_coordinators_precede_the_devices(station, tmp_path):
    station.upgraded_names = set(list_device_names(2))
    run_upgrade(station, tmp_path)
    names = ["coordinator 0", "coordinator 1", "coordinator 2", "device 0", "device 1"]
    assert station.events == [[name] for name in names]


def test_repeated_upgrade_ends_the_drain_of_an_interrupted_one(station, tmp_path):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(1)}
    station.is_drained = station.is_upgrade_drain = True
    run_upgrade(station, tmp_path)
    assert station.events == ["resume", ["device 0"]]


@pytest.mark.parametrize(
    ("version", "message"),
    [("0.4.0", "stop the nodes of all boards"), (None, "before 0.5.0"), ("0.10.0", "downgrade")],
)
def test_upgrade_from_an_unsupported_version_changes_nothing(station, tmp_path, version, message):
    station.legacy_version = version
    with pytest.raises(LoadToolError, match=f"no board was changed.*{message}"):
        run_command(*make_upgrade_command(station, tmp_path, "false"))
    assert (station.events, station.drained_ids) == ([], set())


def override_entries(station, list_name, node_ids, **members):
    """These nodes report `members` until they are upgraded. The cluster version is raised."""

    def format_status(coordinator_id):
        status = MockStation.format_status(station, coordinator_id)
        for node_id in node_ids:
            if f"{list_name[:-1]} {node_id}" not in station.upgraded_names:
                status[list_name][node_id].update(members)
        return status | {"cluster_version": 6}

    station.format_status = format_status


def test_two_voters_that_are_too_old_for_the_store_do_not_block_each_other(station, tmp_path):
    station.upgraded_names = {"coordinator 0", *list_device_names(0)}
    reason = "and this program supports version 5; upgrade this coordinator"
    override_entries(station, "coordinators", [1, 2], state="recovering", reason=reason)
    with pytest.raises(LoadToolError, match="coordinator 1 is recovering"):
        run_drain(station, "--coordinator", 0)
    run_upgrade(station, tmp_path, "--timeout-seconds", "20")
    assert station.events == [["coordinator 1"], ["coordinator 2"]]


@pytest.mark.parametrize(
    ("version", "message"),
    [("0.5.0", "coordinator 2 is recovering"), ("0.4.0", "coordinator 1 has.*on its board")],
)
def test_two_voters_that_may_not_vote_are_not_restarted(station, tmp_path, version, message):
    station.upgraded_names = {"coordinator 0", *list_device_names(0)}
    members = {"state": "recovering", "reason": "copying the store", "version": version}
    override_entries(station, "coordinators", [1, 2], **members)
    with pytest.raises(LoadToolError, match=message):
        run_command(*make_upgrade_command(station, tmp_path, "true"), "--timeout-seconds", 0)
    assert station.drained_ids == set()


def test_version_of_an_excluded_device_does_not_block_an_upgrade(station, tmp_path):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(2)}
    override_entries(station, "devices", [0], state="excluded", version="invalid")
    run_upgrade(station, tmp_path)
    assert station.events == [["device 1"]]


def test_upgrade_fails_while_the_cluster_version_is_not_raised(station, tmp_path):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(0)}
    station.can_raise_version = False
    with pytest.raises(LoadToolError, match="waiting for cluster version 6"):
        run_command(*make_upgrade_command(station, tmp_path, "false"), "--timeout-seconds", 0)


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


def test_held_request_does_not_block_the_first_drain_of_an_upgrade(station):
    station.is_drained = True
    station.open_answer_count = station.open_held_answer_count = 1
    run_drain(station, "--coordinator", 0)
    assert station.drained_ids == {0}


def test_held_request_does_not_end_the_drain_while_another_answer_is_read(station):
    station.upgraded_names = {"coordinator 0"}
    station.is_drained = True
    station.open_answer_count, station.open_held_answer_count = 2, 1
    with pytest.raises(LoadToolError, match="2 clients wait on it"):
        run_drain(station, "--coordinator", 1)


@pytest.mark.parametrize("option", ["--station", "--coordinator=1"])
def test_drain_outlasts_its_timeout_while_tokens_are_computed(station, option):
    token_counts = itertools.count(1)

    def handle_call(*call):
        token_count = next(token_counts)
        request_count = int(token_count < 30)  # The command polls at most five times a second.
        return MockStation.handle_call(station, *call) | {
            "running_requests": request_count,
            "owned_requests": request_count,
            "running_tokens": token_count,
            "awaited_tokens": token_count,
        }

    station.handle_call = handle_call
    run_drain(station, option, timeout_seconds=1)
    assert next(token_counts) > 30


def test_upgrade_without_an_outdated_node_ends_no_drain(station, tmp_path):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(0)}
    station.is_drained = True
    run_upgrade(station, tmp_path)
    assert station.events == []


def test_upgrade_does_not_end_an_earlier_drain_of_the_operator(station, tmp_path):
    station.upgraded_names = set(list_device_names(0))
    station.is_drained = True
    run_upgrade(station, tmp_path)
    assert station.events == [["coordinator 0"], ["coordinator 1"], ["coordinator 2"]]


def test_upgrade_keeps_the_operators_drain_of_a_partly_upgraded_station(station, tmp_path):
    station.upgraded_names = {*COORDINATOR_NAMES, *list_device_names(1)}
    run_drain(station, "--station")
    run_upgrade(station, tmp_path)
    assert station.is_drained


def test_resume_names_a_coordinator_that_does_not_answer(station):
    with HTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler) as closed_server:
        station.urls[2] = f"http://127.0.0.1:{closed_server.server_port}"
    command = [get_binary_path(), "resume", "--url", station.urls[0], "--api-key", "key"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert re.findall(r"coordinator \d does not answer", result.stderr) == [
        "coordinator 2 does not answer"
    ]


def test_upgrade_keeps_the_operators_drain_of_a_coordinator(station, tmp_path):
    station.data_shard_count = 10
    station.upgraded_names = set(COORDINATOR_NAMES)
    station.drained_ids = {1}
    run_upgrade(station, tmp_path)
    assert station.events == ["drain", list_device_names(0), "resume"]
    assert station.has_had_upgrade_drain
    assert station.drained_ids == {1}


@pytest.mark.parametrize("coordinator_ids", [[0], [1, 0]])
def test_only_voter_is_upgraded_before_the_devices(station, tmp_path, coordinator_ids):
    station.data_shard_count = 10
    station.coordinator_count = len(coordinator_ids)
    run_upgrade(station, tmp_path)
    coordinator_events = [[f"coordinator {index}"] for index in coordinator_ids]
    assert station.events == [*coordinator_events, "drain", list_device_names(0), "resume"]
