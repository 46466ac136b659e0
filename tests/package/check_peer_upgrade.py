"""`codedlm upgrade` on local stations of release 0.5.0. scripts/test-package runs this."""

import re
import signal
import subprocess
from contextlib import contextmanager
from functools import partial

import pytest
from legacy_release import INTEGER_FORMAT, LEGACY_BINARY, LEGACY_VERSION, UpgradeLoad

from api_support import call_api, make_request, post_completion
from load_tool.fleet import start_fleet
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station
from maintenance_load import run_checked_load

SMALL_STATION = ("--devices", 5, "-k", 2, "-f", 1)


@pytest.fixture
def use_legacy_binary(monkeypatch):
    """Stations start with release 0.5.0 until the returned function is called."""
    monkeypatch.setenv("CODEDLM_BINARY", str(LEGACY_BINARY))
    return monkeypatch.undo


def restart_node(station, node, program):
    node.process.send_signal(signal.SIGTERM)
    wait_until(lambda: not node.process.is_running(), f"{node.name} stops")
    node.entry["command"][0] = str(program)
    station.start_node(node)


def has_new_version(station, node):
    entries = [status[f"{node.kind}s"][node.id] for status in station.fetch_statuses()]
    versions = {entry["version"] for entry in entries}
    return len(entries) == 3 and not versions & {None, LEGACY_VERSION} and station.has_joined(node)


def check_logs(station):
    """A coordinator that cannot decode a record copies the store again, which hides the fault."""
    for path in station.directory.glob("*.log"):
        log = path.read_text(errors="replace")
        assert not re.findall(r".*(?:must be copied again|cannot read the store).*", log)


@contextmanager
def start_upgrade(station, directory):
    """Yields the command, and the nodes that it asks to upgrade. Its SSH program does nothing."""
    version = run_command(get_binary_path(), "--version").split()[-1]
    (directory / "package/DEBIAN").mkdir(parents=True, mode=0o755, exist_ok=True)
    (directory / "package/DEBIAN/control").write_text(
        f"Package: codedlm\nVersion: {version}\nArchitecture: all\n"
        "Maintainer: none\nDescription: empty\n"
    )
    run_command("dpkg-deb", "--build", directory / "package")
    command = [get_binary_path(), "upgrade", directory / "package.deb", "--ssh", "true"]
    command += ["--directory", station.directory]

    def read_nodes(lines):
        for line in lines:
            print(line, end="")
            if line.startswith("upgrading "):
                _, kind, node_id = line.split()  # Fails for several nodes at a time.
                yield getattr(station, f"{kind}s")[int(node_id)]

    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as upgrade:
        try:
            yield upgrade, read_nodes(upgrade.stderr)
        finally:
            upgrade.kill()


def upgrade_station(station, directory):
    with start_upgrade(station, directory) as (upgrade, nodes):
        for node in nodes:
            restart_node(station, node, get_binary_path())
        assert upgrade.wait() == 0
    # Each node has ended once, and only for its upgrade.
    assert sorted(station.list_crashed_nodes()) == sorted(node.name for node in station.nodes)
    check_logs(station)


def wait_for_delegation(station):
    wait_until(
        lambda: station.replicas[0].fetch_json("/v1/status")["peers"][0]["delegated_requests"],
        "the peer station runs a request",
    )


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_loaded_peer_stations_are_upgraded_one_node_at_a_time(
    tiny_model, tmp_path, use_legacy_binary, order
):
    """Station 0 is busier, so it delegates to the other release in one direction per order."""
    options = {"reconnects": True, "load_class": UpgradeLoad}
    with start_fleet(tiny_model, tmp_path, [SMALL_STATION] * 2) as stations:
        use_legacy_binary()
        with (
            run_checked_load(
                stations[0].replicas, [tiny_model], client_count=18, **options
            ) as load,
            run_checked_load(stations[1].replicas, [tiny_model], client_count=3, **options),
        ):
            wait_for_delegation(stations[0])
            for index in order:
                upgrade_station(stations[index], tmp_path)
                load.wait_for_answers(tiny_model)
                wait_for_delegation(stations[0])
        assert [station.fetch_excluded_devices() for station in stations] == [[], []]
        for answer in load.answers:
            stored = stations[0].replicas[1].fetch_json(f"/v1/requests/{answer.request_id}")
            assert stored["token_ids"] == answer.token_ids


def test_upgrade_that_is_killed_before_and_after_each_restart_continues(
    tiny_model, tmp_path, use_legacy_binary
):
    options = {"reconnects": True, "load_class": UpgradeLoad, "client_count": 6}
    with start_station(tiny_model, tmp_path / "station", SMALL_STATION) as station:
        use_legacy_binary()
        with run_checked_load(station.replicas, [tiny_model], **options):
            for node in station.nodes:
                for _ in range(2):
                    with start_upgrade(station, tmp_path) as (_, nodes):
                        assert next(nodes) is node
                restart_node(station, node, get_binary_path())
                wait_until(partial(has_new_version, station, node), f"{node.name} is back")
            upgrade_station(station, tmp_path)
        status = station.replicas[0].fetch_json("/v1/status")
        assert [entry["is_drained"] for entry in status["coordinators"]] == [False] * 3


def test_manual_upgrade_in_reverse_order_keeps_a_legacy_assigner(
    tiny_model, tmp_path, use_legacy_binary
):
    options = {"reconnects": True, "load_class": UpgradeLoad, "client_count": 9}
    with start_station(tiny_model, tmp_path / "station", SMALL_STATION) as station:
        use_legacy_binary()
        with run_checked_load(station.replicas, [tiny_model], **options):
            for node in reversed(station.nodes):
                drain = ("drain", f"--{node.kind}", node.id, "--directory", station.directory)
                run_command(get_binary_path(), *drain)
                restart_node(station, node, get_binary_path())
                wait_until(partial(has_new_version, station, node), f"{node.name} is back")
        check_logs(station)


def test_legacy_coordinator_that_returns_after_the_raise_serves_nothing(tiny_model, tmp_path):
    with start_station(tiny_model, tmp_path / "station", SMALL_STATION) as station:
        legacy_replica, replica, _ = station.replicas
        restart_node(station, station.coordinators[0], LEGACY_BINARY)
        wait_until(
            lambda: (
                "upgrade this coordinator"
                in str(replica.fetch_json("/v1/status")["coordinators"][0]["reason"])
            ),
            "it refuses the store",
        )
        assert post_completion(legacy_replica, make_request()).status == 503
        assert call_api(legacy_replica, "POST", "/v1/keys", {"user": "late"}).status == 503
        # Its etcd member still votes.
        station.kill_nodes([station.coordinators[2]], with_store_members=True)
        body = make_request(response_format=INTEGER_FORMAT, max_tokens=1)
        wait_until(lambda: post_completion(replica, body).status != 503, "the station answers")
        assert post_completion(replica, make_request()).status == 200
        station.start_node(station.coordinators[2])
        with start_upgrade(station, tmp_path) as (upgrade, nodes):
            for node in nodes:
                assert node is station.coordinators[0]
                restart_node(station, node, get_binary_path())
            assert upgrade.wait() == 0
        wait_until(
            lambda: post_completion(legacy_replica, make_request()).status == 200, "it serves"
        )
