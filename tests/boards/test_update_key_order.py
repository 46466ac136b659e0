"""`station update` installs no key that may be a replaced one, and none that would be ignored."""

import shutil

import pytest
from board_network import COORDINATOR_HOSTS, STATION, requires_root
from test_outdated_directory import APPROVAL, check_key_is_refused, read_api_key, set_up_station
from test_update import COORDINATOR_OPTIONS, DEVICE_OPTIONS, interrupt_update
from test_update_members import KEY_CHANGE

from load_tool.errors import LoadToolError

pytestmark = requires_root


def check_update_is_refused(network):
    key = read_api_key(network, STATION)
    with pytest.raises(LoadToolError, match=r"no board was changed.*other keys than this"):
        network.run_on_station("station", "update", "--all-at-once")
    assert read_api_key(network, STATION) == key


def test_record_from_before_a_key_change_does_not_restore_the_replaced_key(network):
    [board] = set_up_station(network, 1)
    replaced_key = read_api_key(network, STATION)
    record = network.directory / STATION / "unfinished-update"
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}notice = 'Changed'\n")
    interrupt_update(network, ["--all-at-once"], board)
    record_copy = shutil.copytree(record, network.directory / "record-copy")
    network.wait_for_states()
    network.run_on_station(*KEY_CHANGE)
    record_copy.rename(record)
    check_update_is_refused(network)

    network.edit_spec(DEVICE_OPTIONS, f"{DEVICE_OPTIONS}memory_bytes = 900000000000000\n")
    with pytest.raises(LoadToolError, match="was rolled back"):
        network.run_on_station(*KEY_CHANGE)
    network.check_answer()
    check_key_is_refused(network, replaced_key, COORDINATOR_HOSTS[0])


def test_record_of_version_0_3_0_does_not_restore_the_replaced_key(network):
    set_up_station(network, 1)
    replaced_key = read_api_key(network, STATION)
    station, record = network.directory / STATION, network.directory / "record"
    shutil.copytree(station / "coordinator-0", record / "coordinator-0")
    shutil.copy(station / "station.toml", record)
    network.run_on_station(*KEY_CHANGE)
    record.rename(station / "unfinished-update")
    check_update_is_refused(network)

    network.run_on_station(*KEY_CHANGE)
    network.check_answer()
    check_key_is_refused(network, replaced_key, COORDINATOR_HOSTS[0])


def test_key_change_is_refused_with_another_api_key_file(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
    network.edit_spec(COORDINATOR_OPTIONS, f"{COORDINATOR_OPTIONS}api_key_file = 'other-key'\n")
    with pytest.raises(LoadToolError, match=r"no board was changed.*would ignore the key"):
        network.run_on_station(*KEY_CHANGE)


def test_recovery_refuses_a_new_key_with_another_api_key_file(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0, coordinator_count=1)
    former_key = read_api_key(network, STATION)
    key_file = network.directory / "other-key"
    key_file.write_text(former_key)
    option = f"api_key_file = '{key_file}'\n"
    network.edit_spec(COORDINATOR_OPTIONS, COORDINATOR_OPTIONS + option)
    network.run_on_station("enroll")
    network.add_board("spare").switch_on().wait_for_log("is blank")
    replacement = ("replace", "--coordinator")
    for command in (replacement, APPROVAL):
        with pytest.raises(LoadToolError, match="would ignore the key"):
            network.run_on_station(*command, 0, "--new-api-key")
    assert read_api_key(network, STATION) == former_key

    network.edit_spec(option, "")
    network.run_on_station("enroll")
    network.run_on_station(*replacement, 0, "--new-api-key")
    assert read_api_key(network, STATION) != former_key
