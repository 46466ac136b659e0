"""Kills each command before each of its connections, and repeats it from an old copy."""

import shutil

import pytest
from board_network import BACKUP, ONE_DEVICE, STATION, requires_root

from interruptions import check_each_step, generate_interruptions

pytestmark = requires_root


def finish_from_backup(network, run, *arguments):
    """Returns the result of `run`. If that was killed, the command runs again in the backup."""
    result = run(*arguments, "--directory", STATION)
    if result.returncode != 0:
        old_copy = shutil.copytree(network.directory / "backup", network.directory / "old-copy")
        network.run_codedlm(*arguments, "--directory", BACKUP.replace("backup", "old-copy"))
        shutil.rmtree(old_copy)
    return result


@pytest.mark.parametrize("syscall", ["/^rename", "connect"])
def test_interrupted_setup_continues(network, syscall):
    network.create_station(*ONE_DEVICE, coordinator_count=1)
    for serial in ("a", "device"):
        network.add_board(serial).switch_on()
    arguments = ("station", "setup", "--yes", "--coordinator-boards", "a", "--directory", STATION)
    list(generate_interruptions(network.directory, syscall, arguments))
    network.wait_for_states()
    network.check_answer()
    assert [node["generation"] for node in network.fetch_boards()["nodes"]] == [0, 0]


def test_interrupted_approval_replaces_the_device_once(network):
    network.set_up_minimal_station(1)
    network.back_up_cooperative()

    def check_step(run, index):
        network.boards[-1].switch_off()
        serial = f"spare-{index}"
        network.add_board(serial).switch_on()
        network.wait_for_pending(serial)
        network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
        result = finish_from_backup(network, run, "board", "approve", serial, "--yes")
        network.wait_for_states()
        assert network.fetch_boards()["nodes"][1]["generation"] == index + 1
        return result

    check_each_step(check_step, ["connect"], network.directory)
    network.check_answer()


def test_interrupted_approval_and_withdrawal_of_a_spare_can_be_repeated(network):
    network.set_up_minimal_station(1)
    network.back_up_cooperative()
    network.add_board("spare").switch_on()

    def fetch_spare_count():
        return network.connect_client().fetch_json("/v1/status")["remediation"]["spares"]

    def check_step(run, _index):
        network.wait_for_pending("spare")
        approval = finish_from_backup(network, run, "board", "spare", "spare", "--yes")
        assert fetch_spare_count() == 1
        withdrawal = finish_from_backup(network, run, "board", "spare", "spare", "--withdraw")
        assert fetch_spare_count() == 0
        return approval if approval.returncode != 0 else withdrawal

    check_each_step(check_step, ["connect"], network.directory)


def test_interrupted_reinstatement_takes_effect_once(network):
    device = network.set_up_small_station()[1]
    network.back_up_cooperative()

    def check_step(run, index):
        network.cause_exclusion(device, 1)
        device.switch_off()
        arguments = ("board", "reinstate", "--device", 1, "--reason", f"overheated {index}")
        result = finish_from_backup(network, run, *arguments)
        assert network.fetch_boards()["nodes"][2]["generation"] == index + 1
        device.switch_on()
        network.wait_for_states()
        return result

    check_each_step(check_step, ["connect"], network.directory)
