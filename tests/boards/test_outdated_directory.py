"""A copy of the station's directory from before `--new-api-key` gives no coordinator its key."""

import shutil

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_replaced_coordinator import cut_power

from load_tool.api_client import HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import Station, run_command

pytestmark = requires_root

BACKUP = "backup/stations/north"
APPROVAL = ("board", "approve", "spare", "--yes", "--coordinator")


def read_api_key(network, station):
    return (network.directory / station / "authority/api-key").read_text().strip()


def set_up_station(network, coordinator_count):
    """Returns the coordinators' boards."""
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=coordinator_count)
    boards = [network.add_board(serial).switch_on() for serial in "abc"[:coordinator_count]]
    network.add_board("device").switch_on()
    serials = ",".join(board.serial for board in boards)
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", serials)
    network.wait_for_states()
    return boards


def check_key_is_refused(network, key, host):
    ca_file = network.directory / "cooperative/root-ca.pem"
    with pytest.raises(HttpStatusError, match="HTTP 401"):
        Station([f"https://{host}:8443"], key, ca_file).replicas[0].fetch_json("/v1/keys")


def test_backup_is_refused_unless_it_gets_a_new_key(network):
    boards = set_up_station(network, 2)
    shutil.copytree(network.directory / "cooperative", network.directory / "backup")
    network.run_on_station("station", "update", "--new-api-key", "--all-at-once")
    former_key = read_api_key(network, BACKUP)
    certificate_file = network.directory / BACKUP / "coordinator-1/certificate.pem"
    certificate = certificate_file.read_text()
    replacement = ("replace", "--coordinator", 1, "--directory", BACKUP)
    with pytest.raises(LoadToolError, match="a coordinator refuses the key"):
        network.run_codedlm(*replacement)

    plan_file = network.directory / BACKUP / "unfinished-setup.toml"
    shutil.copy(network.directory / BACKUP / "first-boards.toml", plan_file)
    with pytest.raises(LoadToolError, match="a coordinator refuses the key"):
        network.run_codedlm("station", "setup", "--yes", "--directory", BACKUP)

    for board in boards:
        board.switch_off()
    spare = network.add_board("spare").switch_on()
    spare.wait_for_log("is blank")
    for command in (replacement, (*APPROVAL, 1, "--directory", BACKUP)):
        with pytest.raises(LoadToolError, match=r"no coordinator answers, so .* replaced key"):
            network.run_codedlm(*command)
    assert not (spare.directory / "coordinator").exists()
    assert certificate_file.read_text() == certificate

    network.run_codedlm(*replacement, "--new-api-key")
    new_key = (network.directory / BACKUP / "coordinator-1/api-key").read_text().strip()
    assert new_key == read_api_key(network, BACKUP) != former_key


def test_replacement_refuses_a_code_that_is_only_edited(network):
    set_up_station(network, 1)
    network.edit_spec("device_count = 1", "device_count = 2")
    with pytest.raises(LoadToolError, match=r"has device_count = 1, .* directory has 2, 1 and 0"):
        network.run_on_station("replace", "--coordinator", 0)


def test_directory_with_another_code_gives_no_coordinator_its_files(network):
    boards = set_up_station(network, 2)
    # The directory then equals a backup from before a reduction of n.
    network.edit_spec("device_count = 1", "device_count = 2")
    network.run_on_station("enroll")
    cut_power(boards[0])
    run_command("ip", "route", "add", "unreachable", COORDINATOR_HOSTS[0])  # Saves the timeouts.
    spare = network.add_board("spare").switch_on()
    spare.wait_for_log("is blank")
    survivor = network.connect_client(1)
    wait_until(
        lambda: survivor.fetch_json("/v1/status")["coordinators"][0]["state"] == "unavailable",
        "coordinator 1 has lost coordinator 0",
    )
    replacement = ("replace", "--coordinator", 0)
    key = read_api_key(network, STATION)
    for command in (replacement, (*replacement, "--new-api-key"), (*APPROVAL, 0)):
        with pytest.raises(
            LoadToolError, match=r"has device_count = 1, .* directory has 2, 1 and 0"
        ):
            network.run_on_station(*command)
    assert not (spare.directory / "coordinator").exists()
    assert read_api_key(network, STATION) == key

    network.edit_spec("device_count = 2", "device_count = 1")
    network.run_on_station("enroll")
    assert "Wrote" in network.run_on_station(*replacement)


def test_approval_with_a_new_key_replaces_the_only_coordinator(network):
    [board] = set_up_station(network, 1)
    former_key = read_api_key(network, STATION)
    with pytest.raises(LoadToolError, match="station update --new-api-key"):
        network.run_on_station(*APPROVAL, 0, "--new-api-key")
    network.check_answer()  # The device then knows a revision that the spare lacks.
    cut_power(board)
    network.add_board("spare").switch_on().wait_for_log("is blank")
    with pytest.raises(LoadToolError, match="continue with 'codedlm store accept-loss'"):
        network.run_on_station(*APPROVAL, 0, "--new-api-key")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    check_key_is_refused(network, former_key, COORDINATOR_HOSTS[0])


def test_update_distributes_the_new_key_of_an_approval(network):
    boards = set_up_station(network, 3)
    former_key = read_api_key(network, STATION)
    for board in boards[::2]:
        board.switch_off()
    cut_power(boards[1])
    network.add_board("spare").switch_on().wait_for_log("is blank")
    network.run_on_station(*APPROVAL, 1, "--new-api-key")
    for board in boards[::2]:
        board.switch_on()
    network.wait_for_states(client=network.connect_client(1))
    assert "Boards updated: 2." in network.run_on_station("station", "update", "--all-at-once")
    for host in COORDINATOR_HOSTS:
        check_key_is_refused(network, former_key, host)
