"""Revocations and removals hold after a restart of a station or a restore of the registry."""

import re
import shutil
import socket
from contextlib import suppress
from functools import partial

import pytest
from test_member_keys import fetch_final_status

from load_tool.api_client import CONNECTION_ERRORS, ApiClient, HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

ONE_DEVICE = ("--devices", 1, "-k", 1, "-f", 0)
ONE_COORDINATOR = ("--coordinators", 1, *ONE_DEVICE)


@pytest.fixture
def cooperative(tmp_path):
    directory = tmp_path / "cooperative"
    run_command(get_binary_path(), "cooperative", "init", "--directory", directory)
    return directory


def run_cooperative_command(cooperative, *arguments):
    return run_command(get_binary_path(), *arguments, "--cooperative", cooperative).strip()


def start_coordinator(station):
    station.start_node(station.coordinators[0])
    wait_until(lambda: station.has_joined(station.coordinators[0]), "the coordinator serves again")


def test_sync_passes_a_revocation_between_unlinked_stations(cooperative, tiny_model, tmp_path):
    with (
        start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as north,
        start_station(tiny_model, cooperative / "stations/south", ONE_COORDINATOR) as south,
        socket.socket() as port_holder,
    ):
        # north listens on another port than its record names, so south cannot dial it.
        port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_holder.bind(("127.0.0.1", 0))
        config_file = north.directory / "coordinator-0/coordinator.toml"
        setting = f"fleet_port = {port_holder.getsockname()[1]}"
        config_file.write_text(re.sub(r"fleet_port = \d+", setting, config_file.read_text()))
        north.kill_nodes(north.coordinators)
        start_coordinator(north)

        key = run_cooperative_command(cooperative, "key", "create", "Ana")
        backup_file = shutil.copy(cooperative / "registry", tmp_path)
        south.kill_nodes(south.coordinators)
        run_cooperative_command(cooperative, "key", "revoke", "Ana")
        start_coordinator(south)
        member = ApiClient(south.replicas[0].url, key)
        assert member.fetch_json("/v1/models")["data"]

        shutil.copy(backup_file, cooperative)
        run_cooperative_command(cooperative, "cooperative", "sync")
        with pytest.raises(HttpStatusError, match="HTTP 401"):
            member.fetch_json("/v1/models")


def test_enroll_from_an_outdated_directory_keeps_the_registered_addresses(cooperative, tmp_path):
    station = cooperative / "stations/east"

    def run_station_command(*arguments):
        return run_command(get_binary_path(), *arguments, "--directory", station)

    def change_host(former_host, host):
        spec_file = station / "station.toml"
        spec_file.write_text(spec_file.read_text().replace(former_host, host))
        run_station_command("enroll")

    run_station_command("init", "--coordinator", "127.0.0.2", *ONE_DEVICE, "--allow-unsafe-layout")
    backup = shutil.copytree(station, tmp_path / "backup")
    change_host("127.0.0.2", "127.0.0.3")
    registry = (cooperative / "registry").read_bytes()
    shutil.rmtree(station)
    backup.rename(station)
    for command in (("enroll",), ("replace", "--coordinator", 0, "--new-api-key")):
        with pytest.raises(LoadToolError, match=r"may be an outdated copy: .* 127\.0\.0\.3:"):
            run_station_command(*command)
    change_host("127.0.0.2", "127.0.0.3")
    assert (cooperative / "registry").read_bytes() == registry
    change_host("127.0.0.3", "127.0.0.2")
    assert (cooperative / "registry").read_bytes() != registry


def test_enroll_undoes_an_edit_that_only_one_coordinator_has(cooperative):
    station = cooperative / "stations/east"
    hosts = ("--coordinator", "127.0.0.2", "--coordinator", "127.0.0.3")
    run_command(
        get_binary_path(),
        "init",
        *hosts,
        *ONE_DEVICE,
        "--allow-unsafe-layout",
        "--directory",
        station,
    )
    enrollment = (get_binary_path(), "enroll", "--directory", station)
    spec_file = station / "station.toml"
    spec_text = spec_file.read_text()
    spec_file.write_text(spec_text.replace("127.0.0.3", "127.0.0.33"))
    run_command(*enrollment, "--coordinator", 1)
    registry = (cooperative / "registry").read_bytes()
    spec_file.write_text(spec_text)
    run_command(*enrollment)
    assert (cooperative / "registry").read_bytes() != registry


def test_sync_names_a_station_that_only_a_reply_lists(cooperative, tiny_model, tmp_path):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR):
        backup_file = shutil.copy(cooperative / "registry", tmp_path)
        with start_station(tiny_model, cooperative / "stations/south", ONE_COORDINATOR):
            run_cooperative_command(cooperative, "cooperative", "sync")
        shutil.copy(backup_file, cooperative)
        with pytest.raises(LoadToolError, match="Pending at south"):
            run_cooperative_command(cooperative, "cooperative", "sync")


def test_restarted_coordinator_never_has_a_removed_peer(cooperative, tiny_model):
    with (
        start_station(tiny_model, cooperative / "stations/south", ONE_COORDINATOR),
        start_station(tiny_model, cooperative / "stations/north", ONE_DEVICE) as north,
    ):

        def list_station_names():
            with suppress(OSError):
                fleet = north.replicas[0].fetch_json("/v1/fleet")
                return [station["name"] for station in fleet["stations"]]
            return None

        wait_until(lambda: list_station_names() == ["north", "south"], "south is a peer")
        run_cooperative_command(cooperative, "cooperative", "remove", "south", "--yes")
        north.kill_nodes(north.coordinators, with_store_members=True)
        north.start_node(north.coordinators[0])  # Alone, it cannot read the store.
        assert wait_until(list_station_names, "the coordinator answers") == ["north"]


def check_member_key_is_refused(replica, key):
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        ApiClient(replica.url, key).fetch_json("/v1/models")


def remove_station_and_erase_store(cooperative, north):
    """Returns a member key that `north` accepts again."""
    key = run_cooperative_command(cooperative, "key", "create", "Ana")
    run_cooperative_command(cooperative, "cooperative", "remove", "north", "--yes")
    north.kill_nodes([*north.coordinators, *north.devices])
    # Without the device's witness, the station reports no loss.
    for name in ("store", "witness"):
        [path] = north.directory.rglob(name)
        run_command("rm", "--recursive", path)
    north.start_node(north.devices[0])
    start_coordinator(north)
    assert wait_until(lambda: fetch_final_status(north, key), "the store is read") == 200
    return key


@pytest.mark.parametrize("command", [("sync",), ("remove", "north", "--yes")])
def test_confirmed_removal_is_resent_after_a_loss_of_the_store(cooperative, tiny_model, command):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as north:
        key = remove_station_and_erase_store(cooperative, north)
        run_cooperative_command(cooperative, "cooperative", *command)
        check_member_key_is_refused(north.replicas[0], key)


def test_sync_reports_an_unreachable_station_that_has_lost_its_removal(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_COORDINATOR) as north:
        key = remove_station_and_erase_store(cooperative, north)
        north.kill_nodes(north.coordinators)
        for command in (("sync",), ("remove", "north", "--yes")):
            with pytest.raises(LoadToolError, match="north did not confirm its removal again"):
                run_cooperative_command(cooperative, "cooperative", *command)

        # A station that is wrongly marked as erased still gets its removal, and loses the mark.
        run_cooperative_command(cooperative, "cooperative", "sync", "--erased", "north")
        start_coordinator(north)
        assert wait_until(lambda: fetch_final_status(north, key), "the store is read") == 200
        with pytest.raises(LoadToolError, match="north was marked as erased, but it runs"):
            run_cooperative_command(cooperative, "cooperative", "sync")
        check_member_key_is_refused(north.replicas[0], key)
        run_cooperative_command(cooperative, "cooperative", "sync")


def test_revocation_skips_a_coordinator_with_another_administrator_key(cooperative, tiny_model):
    with start_station(tiny_model, cooperative / "stations/north", ONE_DEVICE) as north:
        key = run_cooperative_command(cooperative, "key", "create", "Ana")
        north.kill_nodes(north.coordinators[:1])
        former_key = "sk-" + "0" * 64
        (north.directory / "coordinator-0/other-key").write_text(former_key)
        config_file = north.directory / "coordinator-0/coordinator.toml"
        config_file.write_text(f"api_key_file = 'other-key'\n{config_file.read_text()}")
        north.start_node(north.coordinators[0])

        def has_store(client):
            with suppress(*CONNECTION_ERRORS):
                return client.fetch_json("/v1/boards")

        for client in (ApiClient(north.replicas[0].url, former_key), *north.replicas[1:]):
            wait_until(partial(has_store, client), f"{client.url} has the store")
        run_cooperative_command(cooperative, "key", "revoke", "Ana")
        check_member_key_is_refused(north.replicas[1], key)


def test_local_station_starts_in_a_cooperative_that_permits_loopback(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    run_command(
        get_binary_path(),
        "cooperative",
        "init",
        "--directory",
        directory,
        "--permit",
        "127.0.0.0/8",
    )
    arguments = ("--coordinators", 3, *ONE_DEVICE)
    with start_station(tiny_model, directory / "stations/north", arguments) as station:
        assert len(list((directory / "stations/north").glob("coordinator-*/https-chain.pem"))) == 3
        for replica in station.replicas:
            assert replica.fetch_json("/v1/models")["data"]
