"""A backup recovers a station in which a move and a key change missed some coordinators."""

import shutil

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import APPROVAL, set_up_station
from test_update import interrupt_update
from test_update_members import KEY_CHANGE

from load_tool.errors import LoadToolError

pytestmark = requires_root

DIRECTORY_EDIT = ("codedlm/coordinator", "codedlm/moved")


def restore_backup(network):
    shutil.rmtree(network.directory / STATION)
    (network.directory / "backup").rename(network.directory / STATION)


def test_spare_replaces_the_only_moved_voter(network):
    moved_board, *_ = set_up_station(network, 3)
    shutil.copytree(network.directory / STATION, network.directory / "backup")
    request_id = network.check_answer()
    network.edit_spec(*DIRECTORY_EDIT)
    interrupt_update(network, ["--new-api-key"], moved_board)
    restore_backup(network)
    with pytest.raises(LoadToolError, match="switch off the voter that differs"):
        network.run_on_station(*KEY_CHANGE)

    moved_board.break_down()
    with pytest.raises(LoadToolError, match=r"all other boards are updated.*runs coordinator 0"):
        network.run_on_station(*KEY_CHANGE)
    network.add_board("spare").switch_on()
    network.coordinator_hosts = COORDINATOR_HOSTS[1:]
    network.wait_for_pending("spare")
    network.coordinator_hosts = COORDINATOR_HOSTS
    network.run_on_station(*APPROVAL, 0)
    network.wait_for_states()
    network.run_on_station("station", "update")
    assert network.connect_client().fetch_json(f"/v1/requests/{request_id}")["id"] == request_id


def test_non_voter_with_the_files_of_the_backup_does_not_block_the_update(network):
    network.coordinator_hosts = [*COORDINATOR_HOSTS, "192.168.1.13"]
    network.run_codedlm("cooperative", "init", "--directory", "cooperative")
    network.run_on_station(
        *("init", "--coordinator", ",".join(network.coordinator_hosts)),
        *("--coordinator-option", f"model_directory={network.model}"),
        *("--devices", 1, "-k", 1, "-f", 0, "--allow-unsafe-layout"),
    )
    boards = [network.add_board(serial).switch_on() for serial in "abcde"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c,d")
    network.wait_for_states()
    shutil.copytree(network.directory / STATION, network.directory / "backup")
    boards[3].switch_off()
    network.wait_for_states({"coordinator-3": "unavailable"})
    network.edit_spec(*DIRECTORY_EDIT)
    with pytest.raises(LoadToolError, match=r"all other boards are updated.*runs coordinator 3"):
        network.run_on_station("station", "update", "--new-api-key")
    boards[3].switch_on()
    network.wait_for_states()
    request_id = network.check_answer()

    restore_backup(network)
    network.edit_spec(*DIRECTORY_EDIT)
    assert "Boards updated: 4." in network.run_on_station(*KEY_CHANGE)
    assert network.connect_client(3).fetch_json(f"/v1/requests/{request_id}")["id"] == request_id
