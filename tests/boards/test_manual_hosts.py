"""Hosts that the operator installs from a node's directory, in a station of a cooperative."""

import shutil

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_certificates import fetch_expiry_time
from test_replaced_coordinator import cut_power

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = requires_root

ONE_DEVICE = ("--devices", 1, "-k", 1, "-f", 0)
RELATIVE_DATA = ("--coordinator-option", "data_directory=data")


def install_node(network, host, role, node_id):
    source = network.directory / STATION / f"{role}-{node_id}"
    shutil.copytree(source, host.directory, dirs_exist_ok=True)
    host.start_program(get_binary_path(), role, "--config", host.directory / f"{role}.toml")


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


@pytest.mark.xfail(reason="only the data directory has it", raises=AssertionError, strict=False)
def test_renewed_certificate_outlasts_the_data_directory(network):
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


@pytest.mark.xfail(reason="both get generation 1", raises=AssertionError, strict=False)
def test_approval_revokes_the_certificate_of_an_earlier_replace(network):
    network.create_station(
        *ONE_DEVICE, "--device-option", "data_directory=data", coordinator_count=1
    )
    for serial in "ab":
        network.add_board(serial).switch_on()
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a")
    network.boards[1].switch_off()
    network.run_on_station("replace", "--device", 0)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.run_on_station("board", "approve", "spare", "--device", 0, "--yes")
    network.wait_for_states()
    spare.switch_off()
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})

    host = network.add_board("manual")
    install_node(network, host, "device", 0)
    wait_until(
        lambda: any(text in host.read_log() for text in ("revoked", "serving slot")),
        "the coordinator accepts or refuses the host",
    )
    assert "serving slot" not in host.read_log()
