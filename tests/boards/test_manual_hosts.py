"""Hosts that the operator installs from a node's directory, in a station of a cooperative."""

import shutil
from contextlib import suppress

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_certificates import fetch_expiry_time
from test_replaced_coordinator import cut_power

from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

ONE_DEVICE = ("--devices", 1, "-k", 1, "-f", 0)
RELATIVE_DATA = ("--coordinator-option", "data_directory=data")
RELATIVE_DEVICE_DATA = ("--device-option", "data_directory=data")


def install_node(network, host, role, node_id):
    source = network.directory / STATION / f"{role}-{node_id}"
    shutil.copytree(source, host.directory, dirs_exist_ok=True)
    host.start_program(get_binary_path(), role, "--config", host.directory / f"{role}.toml")


def check_manual_device_is_refused(network):
    host = network.add_board("manual")
    install_node(network, host, "device", 0)
    wait_until(
        lambda: any(text in host.read_log() for text in ("revoked", "serving slot")),
        "the coordinator accepts or refuses the host",
    )
    assert "serving slot" not in host.read_log()


def test_replacement_of_a_coordinator_outranks_an_approved_board(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, coordinator_count=2)
    first_board = [network.add_board(serial).switch_on() for serial in "abc"][1]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b")
    for serial in ("spare-1", "spare-2"):
        cut_power(network.boards[-1] if serial == "spare-2" else first_board)
        network.add_board(serial).switch_on()
        network.wait_for_states({"coordinator-1": "unavailable"})
        network.wait_for_pending(serial)
        network.run_on_station("board", "approve", serial, "--coordinator", 1, "--yes")
        network.wait_for_states()
    cut_power(network.boards[-1])
    network.wait_for_states({"coordinator-1": "unavailable"})
    assert "(generation 3)" in network.run_on_station("replace", "--coordinator", 1)
    install_node(network, network.add_board("manual", COORDINATOR_HOSTS[1]), "coordinator", 1)
    network.wait_for_states()


def test_renewed_certificate_outlasts_the_data_directory(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA)
    station = network.directory / STATION
    run_command("faketime", "-f", "-300d", get_binary_path(), "enroll", "--directory", station)
    hosts = [network.add_board("manual", address) for address in COORDINATOR_HOSTS]
    for node_id, host in enumerate(hosts):
        install_node(network, host, "coordinator", node_id)
    install_node(network, network.add_board("manual"), "device", 0)
    hosts[0].wait_for_log("serves the API")
    network.wait_for_states()
    client = network.connect_client()
    installed_expiry_time = fetch_expiry_time(client)
    network.run_codedlm("cooperative", "renew", "--cooperative", "cooperative")
    expiry_time = fetch_expiry_time(client)
    assert expiry_time > installed_expiry_time
    network.check_answer()  # Coordinator 0 commits this request no earlier than its renewal.

    hosts[0].switch_off()
    (hosts[0].directory / "data").rename(hosts[0].directory / "lost-data")
    install_node(network, hosts[0], "coordinator", 0)
    network.wait_for_states()
    wait_until(lambda: fetch_expiry_time(client) == expiry_time, "the renewal is restored")

    # A newly installed chain takes precedence over the stored renewal of the former one.
    run_command("faketime", "-f", "-100d", get_binary_path(), "enroll", "--directory", station)
    install_node(network, hosts[0], "coordinator", 0)
    network.wait_for_states()
    network.check_answer()
    assert installed_expiry_time < fetch_expiry_time(client) < expiry_time


@pytest.mark.xfail(reason="the store is lost too", raises=AssertionError, strict=True)
def test_renewed_certificate_outlasts_the_data_directory_of_the_only_coordinator(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, coordinator_count=1)
    station = network.directory / STATION
    run_command("faketime", "-f", "-300d", get_binary_path(), "enroll", "--directory", station)
    host = network.add_board("manual", COORDINATOR_HOSTS[0])
    install_node(network, host, "coordinator", 0)
    host.wait_for_log("serves the API")
    network.run_codedlm("cooperative", "renew", "--cooperative", "cooperative")
    expiry_time = fetch_expiry_time(network.connect_client())
    host.switch_off()
    (host.directory / "data").rename(host.directory / "lost-data")
    install_node(network, host, "coordinator", 0)
    wait_until(lambda: host.read_log().count("serves the API") == 2, "the coordinator restarts")
    assert fetch_expiry_time(network.connect_client()) == expiry_time


def start_manual_station(network):
    """Returns the hosts of the three coordinators."""
    network.create_station(*ONE_DEVICE, *RELATIVE_DATA, *RELATIVE_DEVICE_DATA)
    hosts = [network.add_board("manual", address) for address in COORDINATOR_HOSTS]
    for node_id, host in enumerate(hosts):
        install_node(network, host, "coordinator", node_id)
    install_node(network, network.add_board("manual"), "device", 0)
    for host in hosts:
        host.wait_for_log("serves the API")
    network.wait_for_states()
    return hosts


def test_restored_renewal_yields_to_a_later_one_in_the_store(network):
    hosts = start_manual_station(network)
    client = network.connect_client()

    def renew_certificates(clock_offset):
        arguments = ("cooperative", "renew", "--cooperative", network.directory / "cooperative")
        run_command("faketime", "-f", clock_offset, get_binary_path(), *arguments)
        expiry_time = fetch_expiry_time(client)
        network.check_answer()  # Coordinator 0 commits this request no earlier than its renewal.
        return expiry_time

    def restart_coordinator():
        install_node(network, hosts[0], "coordinator", 0)
        network.wait_for_states()
        network.check_answer()

    renew_certificates("-300d")
    [renewal_file] = (hosts[0].directory / "data").glob("https-chain-*.pem")
    backup_chain = renewal_file.read_text()
    expiry_time = renew_certificates("-1d")
    latest_chain = renewal_file.read_text()
    hosts[0].switch_off()
    renewal_file.write_text(backup_chain)
    restart_coordinator()
    wait_until(lambda: fetch_expiry_time(client) == expiry_time, "the later renewal is restored")
    assert renewal_file.read_text() == latest_chain

    # A new renewal counts even if it expires earlier, as after the correction of a clock.
    corrected_expiry_time = renew_certificates("-100d")
    assert corrected_expiry_time < expiry_time
    restart_coordinator()
    assert fetch_expiry_time(client) == corrected_expiry_time


@pytest.mark.xfail(
    reason="the stored chain expires later", raises=pytest.fail.Exception, strict=True
)
def test_renewal_without_the_store_outlasts_a_restart(network):
    hosts = start_manual_station(network)
    client = network.connect_client()
    arguments = ("cooperative", "renew", "--cooperative", network.directory / "cooperative")
    run_command("faketime", "-f", "-1d", get_binary_path(), *arguments)
    stored_expiry_time = fetch_expiry_time(client)
    network.check_answer()  # Coordinator 0 commits this request no earlier than its renewal.
    for host in hosts[1:]:
        host.break_down()
    with suppress(LoadToolError):  # It reaches only coordinator 0.
        run_command("faketime", "-f", "-100d", get_binary_path(), *arguments)
    assert fetch_expiry_time(client) < stored_expiry_time
    hosts[0].break_down()
    # Their election discards a write that only the log of coordinator 0 has.
    for node_id in (1, 2):
        hosts[node_id].set_link("up")
        install_node(network, hosts[node_id], "coordinator", node_id)
    network.wait_for_states({"coordinator-0": "unavailable"}, network.connect_client(1))
    hosts[0].set_link("up")
    install_node(network, hosts[0], "coordinator", 0)
    network.wait_for_states()
    with suppress(LoadToolError):
        wait_until(
            lambda: fetch_expiry_time(client) == stored_expiry_time,
            "the stored chain returns",
            timeout_s=30,
        )
        pytest.fail("coordinator 0 serves the chain from before its last renewal")


def test_no_generation_of_a_coordinator_is_issued_twice(network):
    network.create_station(*ONE_DEVICE, coordinator_count=2)
    boards = [network.add_board(serial).switch_on() for serial in "abc"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b")
    station = network.directory / STATION
    backup = shutil.copytree(station, network.directory / "backup")
    cut_power(boards[1])
    network.wait_for_states({"coordinator-1": "unavailable"})
    for generation in (1, 2):
        report = network.run_on_station("replace", "--coordinator", 1)
        assert f"(generation {generation})" in report
        shutil.copytree(backup, station, dirs_exist_ok=True)
    network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    report = network.run_on_station("board", "approve", "spare", "--coordinator", 1, "--yes")
    assert "generation 3" in report
    network.wait_for_states()

    for body in ({"generation": 1}, {"device": 0}, {"device": 1, "generation": 1}):
        with pytest.raises(HttpStatusError, match="HTTP 400"):
            network.connect_client().fetch_json("/v1/boards/generations", "POST", body)


@pytest.mark.parametrize(
    ("is_station_reachable", "uses_directory"),
    [
        (True, False),
        (False, True),
        (False, False),
    ],
)
def test_approval_revokes_the_certificate_of_an_earlier_replace(
    network, is_station_reachable, uses_directory
):
    network.create_station(*ONE_DEVICE, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    coordinator, device = (network.add_board(serial).switch_on() for serial in "ab")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    device.switch_off()
    if not is_station_reachable:
        coordinator.switch_off()
    network.run_on_station("replace", "--device", 0)
    if not is_station_reachable:
        coordinator.switch_on()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    if not uses_directory:  # As the station page does.
        network.connect_client().fetch_json("/v1/boards/spare/approve", "POST", {"device": 0})
    else:
        network.run_on_station("board", "approve", "spare", "--device", 0, "--yes")
    network.wait_for_states()
    spare.switch_off()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    check_manual_device_is_refused(network)


@pytest.mark.xfail(
    reason="the station does not know the issued generations", raises=AssertionError, strict=True
)
def test_page_approval_revokes_the_certificate_of_a_second_offline_replace(network):
    network.create_station(*ONE_DEVICE, *RELATIVE_DEVICE_DATA, coordinator_count=1)
    coordinator, device = (network.add_board(serial).switch_on() for serial in "ab")
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    device.switch_off()
    coordinator.switch_off()
    for _ in range(2):
        network.run_on_station("replace", "--device", 0)
    coordinator.switch_on()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.connect_client().fetch_json("/v1/boards/spare/approve", "POST", {"device": 0})
    network.wait_for_states()
    check_manual_device_is_refused(network)
