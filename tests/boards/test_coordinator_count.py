"""`station update` adds and removes a coordinator that is no voter."""

import pytest
from board_network import APPROVAL, COORDINATOR_HOSTS, STATION, UPDATE, requires_root

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until

pytestmark = requires_root

HOSTS = [*COORDINATOR_HOSTS, "192.168.1.13"]
ALL_AT_ONCE = (*UPDATE, "--all-at-once")


def write_spec(network, text):
    (network.directory / STATION / "station.toml").write_text(text)


def remove_last_coordinator(network):
    """Edits station.toml, and returns its previous text."""
    previous_text = (network.directory / STATION / "station.toml").read_text()
    text = previous_text.rpartition("[[coordinators]]")[0]
    write_spec(network, text.replace("shared_board_count = 4", "shared_board_count = 3"))
    return previous_text


def set_up_shared_boards(network):
    """Returns five boards that have one device each. The first four also have a coordinator."""
    network.coordinator_hosts = HOSTS
    network.create_station("--boards", 5, "--devices", 5, "-k", 2, "-f", 1, coordinator_count=4)
    boards = [network.add_board(serial).switch_on() for serial in "abcde"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c,d")
    network.wait_for_states()
    return boards


def test_coordinator_that_missed_the_update_does_not_stop_the_added_one(network):
    boards = network.set_up_minimal_station(3)
    text = (network.directory / STATION / "station.toml").read_text()
    table = text.rpartition("[[coordinators]]")[2].replace(HOSTS[2], HOSTS[3])
    write_spec(network, f"{text}\n[[coordinators]]{table}")
    boards[2].switch_off()
    network.wait_for_states({"coordinator-2": "unavailable"})
    assert "coordinator-2 does not run" in network.run_on_station(*ALL_AT_ONCE)
    spare = network.add_board("spare").switch_on()
    network.wait_for_pending("spare")
    network.run_on_station(*APPROVAL, 3)
    for host in HOSTS[:2]:
        spare.wait_for_log(f"{host}: this board is in use as coordinator-3")
    network.wait_for_states({"coordinator-2": "unavailable"})

    boards[2].block_reports()
    boards[2].switch_on()
    spare.wait_for_log(f"{HOSTS[2]}: this board is not configured")
    network.wait_for_states()
    # One updated voter is now as many as the outdated ones.
    boards[1].switch_off()
    network.wait_for_states({"coordinator-1": "unavailable"})
    assert spare.read_log().count("coordinator 3 serves the API") == 1
    assert HOSTS[3] in spare.list_addresses()


def test_coordinator_of_a_shared_board_is_removed_and_returns_without_its_replaced_key(network):
    boards = set_up_shared_boards(network)
    previous_key = network.read_api_key()
    previous_text = remove_last_coordinator(network)
    network.add_option("device", "thread_count = 1")
    network.run_on_station(*UPDATE, "--new-api-key")
    assert all("thread_count = 1" in board.read_config("device") for board in boards)
    assert HOSTS[3] not in boards[3].list_addresses()
    network.check_answer()

    write_spec(network, previous_text)
    network.run_on_station(*UPDATE)
    network.wait_for_states(client=network.connect_client(3))
    network.check_key_is_refused(previous_key, 3)
    network.check_answer(network.connect_client(3))


def test_removal_of_a_coordinator_is_rolled_back(network):
    set_up_shared_boards(network)
    remove_last_coordinator(network)
    network.add_option("device", "memory_bytes = 900000000000000")
    with pytest.raises(LoadToolError, match=r"was rolled back.*device exited"):
        network.run_on_station(*ALL_AT_ONCE)
    network.wait_for_states()
    assert len(network.connect_client().fetch_json("/v1/status")["coordinators"]) == 4
    network.check_answer(network.connect_client(3))


def test_removed_coordinator_stays_suspended_after_a_reboot_without_voters(network):
    voter, removed = network.set_up_minimal_station(2)
    previous_text = remove_last_coordinator(network)
    network.run_on_station("drain", "--station")
    assert "run 'codedlm resume'" in network.run_on_station(*ALL_AT_ONCE)
    assert not removed.run_program("ss", "-Hltn", "sport = :8443")
    assert network.connect_client().fetch_json("/v1/maintenance")["is_station_drained"]
    network.run_on_station("resume")

    voter.switch_off()
    removed.switch_off()
    # The agent releases this address only if it suspends the coordinator.
    removed.run_program("ip", "address", "replace", f"{HOSTS[1]}/32", "dev", "eth0")
    removed.switch_on()
    wait_until(lambda: HOSTS[1] not in removed.list_addresses(), "coordinator 1 is suspended")

    voter.switch_on()
    network.wait_for_states()
    write_spec(network, previous_text)
    network.run_on_station(*ALL_AT_ONCE)
    network.wait_for_states()
    network.check_answer(network.connect_client(1))


def test_outdated_voter_does_not_end_the_suspension(network):
    network.coordinator_hosts = HOSTS
    _, _, outdated_voter, removed = network.set_up_minimal_station(4)
    remove_last_coordinator(network)
    outdated_voter.cut_power()
    network.wait_for_states({"coordinator-2": "unavailable"})
    network.run_on_station(*ALL_AT_ONCE)
    marker_file = removed.directory / "unconfigured"
    wait_until(marker_file.exists, "coordinator 3 is suspended")
    # A reply of a current voter would write a deleted marker again.
    for host in (*HOSTS[:2], *(board.address for board in network.boards[:2])):
        removed.run_program("ip", "route", "add", "prohibit", host)
    log_length = len(removed.read_log())
    outdated_voter.block_reports()
    outdated_voter.switch_on()
    reply = f"{HOSTS[2]}: this board is in use as coordinator-3"
    wait_until(lambda: reply in removed.read_log()[log_length:], "the outdated voter replies")
    with pytest.raises(LoadToolError, match="timeout"):
        wait_until(lambda: not marker_file.exists(), "the marker is deleted", timeout_s=2)
    assert HOSTS[3] not in removed.list_addresses()
