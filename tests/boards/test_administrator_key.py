"""The administrator's key is in the spec, so no board and no backup restores an earlier one."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from board_network import APPROVAL, BACKUP, STATION, UPDATE, requires_root

from load_tool.api_client import CONNECTION_ERRORS, HttpStatusError
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

pytestmark = requires_root

KEY_CHANGE = (*UPDATE, "--new-api-key")
ACCEPT_LOSS_PATH = "/v1/store/accept-loss"


def wait_for_start(board, start_count):
    wait_until(lambda: board.read_log().count("serves the API") == start_count, "it starts")


def test_coordinator_that_missed_a_key_change_or_has_an_old_card_refuses_the_replaced_key(network):
    boards = network.set_up_minimal_station(3)
    previous_key = network.read_api_key()
    boards[2].switch_off()
    card = shutil.copytree(boards[2].directory, network.directory / "card")
    assert "The new key is in" in network.run_on_station(*KEY_CHANGE)
    assert [board.read_log().count("serves the API") for board in boards] == [1, 1, 1]
    boards[2].switch_on()
    network.wait_for_states(client=network.connect_client(2))
    for coordinator_id in range(3):
        network.check_key_is_refused(previous_key, coordinator_id)

    # Without the store, a coordinator has its copy of the spec.
    for board in boards:
        board.switch_off()
    boards[0].switch_on()
    wait_for_start(boards[0], 2)
    network.check_key_is_refused(previous_key, 0)
    assert not network.connect_client().fetch_json("/v1/spec")["has_store"]

    # The old card has an old copy, whose key changes nothing. The directory signs its calls.
    boards[0].switch_off()
    shutil.rmtree(boards[2].directory)
    card.rename(boards[2].directory)
    boards[2].switch_on()
    wait_for_start(boards[2], 3)
    previous_client = network.connect_client(2, key=previous_key)
    for path, body in (("/v1/keys", {"user": "maria"}), ("/v1/completions", {"prompt": "Maize"})):
        with pytest.raises(HttpStatusError, match="HTTP 503"):
            previous_client.fetch_json(path, "POST", body)
    status = subprocess.run(
        [get_binary_path(), "status", "--directory", network.directory / STATION], check=False
    )
    assert status.returncode == 3  # The station is paused.
    for board in boards[:2]:
        board.switch_on()
    network.wait_for_states(client=network.connect_client(2))
    network.check_key_is_refused(previous_key, 2)


def test_rollback_restores_the_option_api_key_file_but_not_its_key(network):
    [coordinator] = network.set_up_minimal_station(1)
    file_key = "sk-" + "1" * 32
    key_file = network.directory / "file-key"
    key_file.write_text(file_key)
    option = f"api_key_file = '{key_file}'"
    network.add_option("coordinator", option)
    network.run_on_station(*UPDATE, "--all-at-once")
    assert network.connect_client(key=file_key).fetch_json("/v1/keys")["data"] == []

    network.edit_spec(option, "etcd_executable = 'absent'")  # The board then reverts by itself.
    with pytest.raises(LoadToolError, match=r"(?s)was rolled back.*The new key is in"):
        network.run_on_station(*KEY_CHANGE, "--all-at-once")
    assert "api_key_file" in coordinator.read_config("coordinator")
    network.wait_for_states()
    network.check_key_is_refused(file_key, 0)
    network.run_on_station("key", "list")


def test_copy_of_the_spec_is_saved_once_the_disk_allows_it(network):
    [board] = network.set_up_minimal_station(1)
    [copy] = wait_until(lambda: list(board.directory.glob("*/spec-cache/spec-*.json")), "a copy")
    obstacle = copy.with_name(f"{copy.name}.tmp")
    obstacle.mkdir()
    network.run_on_station(*KEY_CHANGE)
    board.wait_for_log("cannot save a copy of the spec")
    obstacle.rmdir()
    digest = network.fetch_spec()["content"]["api_key_digest"]
    wait_until(lambda: digest in copy.read_text(), "the copy has the new key")


def lose_writes(network, board, write, client_before_write=None):
    """Returns the revision of the loss."""
    board.switch_off()
    card = shutil.copytree(board.directory, network.directory / "card")
    board.switch_on()
    network.wait_for_states(client=client_before_write)
    witness_file = network.boards[-1].directory / "data/device/witness"
    write()
    record = witness_file.read_bytes()
    network.check_answer()
    wait_until(lambda: witness_file.read_bytes() != record, "the device has a later record")
    board.switch_off()
    shutil.rmtree(board.directory)
    card.rename(board.directory)
    board.switch_on()

    def fetch_loss():
        with suppress(*CONNECTION_ERRORS):
            client = network.connect_client(key=network.sign_operator_token())
            is_reported = "was confirmed" in client.fetch_text("/v1/status")
            return is_reported and client.fetch_json(f"{ACCEPT_LOSS_PATH}/revision")

    return wait_until(fetch_loss, "the coordinator reports a loss")["revision"]


def test_only_the_directory_accepts_a_loss_and_a_lost_key_change_is_restored(network):
    [board] = network.set_up_minimal_station(1)
    previous_key = network.read_api_key()

    first_revision = lose_writes(network, board, lambda: network.run_on_station(*KEY_CHANGE))
    with pytest.raises(HttpStatusError, match=r"HTTP 401.*with --directory"):
        network.connect_client(key=previous_key).fetch_json(ACCEPT_LOSS_PATH, "POST")
    assert "The store runs again" in network.run_on_station("store", "accept-loss")
    network.check_key_is_refused(previous_key, 0)
    network.run_on_station("key", "create", "ana")

    second_revision = lose_writes(
        network, board, lambda: network.run_on_station("key", "revoke", "ana")
    )
    client = network.connect_client(key=network.sign_operator_token())
    headers = {"X-Expected-Revision": str(first_revision)}
    with client.send_request("POST", ACCEPT_LOSS_PATH, headers=headers) as late_response:
        assert late_response.status == 409
    assert client.fetch_json(f"{ACCEPT_LOSS_PATH}/revision")["revision"] == second_revision


def test_accepted_loss_does_not_restore_the_key_of_a_removed_api_key_file(network):
    [board] = network.set_up_minimal_station(1)
    file_key = "sk-" + "1" * 32
    key_file = network.directory / "file-key"
    key_file.write_text(file_key)
    option = f"api_key_file = '{key_file}'"
    network.add_option("coordinator", option)
    network.run_on_station(*UPDATE, "--all-at-once")
    client = network.connect_client(key=file_key)

    def remove_option():
        network.edit_spec(option, "")
        network.run_on_station(*UPDATE, "--all-at-once")
        network.check_key_is_refused(file_key, 0)

    lose_writes(network, board, remove_option, client)
    assert "The store runs again" in network.run_on_station("store", "accept-loss")
    network.check_key_is_refused(file_key, 0)
    network.run_on_station("key", "list")


def test_old_directory_gets_a_conflict_until_it_exports_the_spec(network):
    network.set_up_minimal_station(2)
    network.back_up_cooperative()
    previous_key = network.read_api_key()
    network.add_option("coordinator", "notice = 'Current'")
    network.run_on_station(*KEY_CHANGE, "--all-at-once")
    spec = network.fetch_spec()

    backup = network.directory / BACKUP
    network.add_option("device", "thread_count = 1", BACKUP)
    shutil.copy(backup / "first-boards.toml", backup / "unfinished-setup.toml")
    files = {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    for command in (
        UPDATE,
        (*KEY_CHANGE, "--all-at-once"),
        ("enroll",),
        ("replace", "--coordinator", 1),
        ("station", "setup", "--yes"),
    ):
        with pytest.raises(LoadToolError, match="this directory is outdated"):
            network.run_codedlm(*command, "--directory", BACKUP)
    assert {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()} == files
    assert network.fetch_spec() == spec

    report = network.run_codedlm("station", "export", "--directory", BACKUP)
    assert "is a replaced key" in report
    assert (backup / "station.toml").read_text() == spec["content"]["station_toml"]
    [saved_edit] = backup.glob("station.toml.*")
    assert "thread_count = 1" in saved_edit.read_text()
    for command in (UPDATE, ("enroll",)):
        with pytest.raises(LoadToolError, match="not the station's present key"):
            network.run_codedlm(*command, "--directory", BACKUP)

    # The same holds if only authority/ is restored.
    key_file = network.directory / STATION / "authority/api-key"
    second_key = network.read_api_key()
    key_file.write_text(previous_key)
    for command in (UPDATE, ("enroll",)):
        with pytest.raises(LoadToolError, match="not the station's present key"):
            network.run_on_station(*command)
    network.run_on_station(*KEY_CHANGE)
    for key in (previous_key, second_key):
        network.check_key_is_refused(key, 1)
    assert network.connect_client(1).fetch_json("/v1/status")["notice"] == "Current"


def test_key_change_that_was_interrupted_before_or_after_its_commit_loses_no_key(network):
    network.set_up_minimal_station(1)
    station = network.directory / STATION
    pending_file = station / "authority/api-key.new"
    previous_key = network.read_api_key()
    pending_file.write_text("sk-" + "0" * 64)  # The state before the commit.
    assert "new key" not in network.run_on_station(*UPDATE)
    assert network.read_api_key() == previous_key

    network.back_up_cooperative()
    network.run_on_station(*KEY_CHANGE)
    key = network.read_api_key()
    shutil.copytree(network.directory / BACKUP, station, dirs_exist_ok=True)
    pending_file.write_text(key)  # The state after the commit.
    assert "The new key is in" in network.run_on_station(*UPDATE)
    assert network.read_api_key() == key
    network.run_on_station("key", "list")
    assert network.fetch_spec()["generation"] == 2

    with pytest.raises(HttpStatusError, match=r"HTTP 403.*needs a signature"):
        network.connect_client().fetch_json("/v1/spec", "POST", {})
    network.add_option("coordinator", "api_key_file = '/etc/key'")
    with pytest.raises(LoadToolError, match="would ignore the key of --new-api-key"):
        network.run_on_station(*KEY_CHANGE)


def test_approval_with_a_new_key_replaces_the_only_coordinator(network):
    [board] = network.set_up_minimal_station(1)
    previous_key = network.read_api_key()
    with pytest.raises(LoadToolError, match="station update --new-api-key"):
        network.run_on_station(*APPROVAL, 0, "--new-api-key")
    network.check_answer()  # The device then knows a revision that the spare lacks.
    board.cut_power()
    network.add_board("spare").switch_on().wait_for_log("is blank")
    for command in ((*APPROVAL, 0), ("replace", "--coordinator", 0)):
        with pytest.raises(LoadToolError, match=r"no coordinator answers, so .* replaced key"):
            network.run_on_station(*command)
    with pytest.raises(LoadToolError, match="continue with 'codedlm store accept-loss'"):
        network.run_on_station(*APPROVAL, 0, "--new-api-key")
    network.run_on_station("store", "accept-loss")
    network.wait_for_states()
    network.check_key_is_refused(previous_key, 0)


def test_new_key_of_an_approval_takes_effect_when_the_store_returns(network):
    boards = network.set_up_minimal_station(3)
    previous_key = network.read_api_key()
    for board in boards[::2]:
        board.switch_off()
    boards[1].cut_power()
    network.add_board("spare").switch_on().wait_for_log("is blank")
    network.run_on_station(*APPROVAL, 1, "--new-api-key")
    for board in boards[::2]:
        board.switch_on()
    for coordinator_id in range(3):
        network.wait_for_states(client=network.connect_client(coordinator_id))
        network.check_key_is_refused(previous_key, coordinator_id)


def test_concurrent_command_in_the_same_directory_cannot_overwrite_the_pending_key(network):
    network.set_up_minimal_station(1)
    key = network.read_api_key()
    network.add_option("coordinator", "notice = 'Frost'")
    # The only coordinator cannot restart without --all-at-once, so this command keeps running.
    arguments = [get_binary_path(), *UPDATE, "--directory", network.directory / STATION]
    with subprocess.Popen(arguments) as process:
        try:
            wait_until(lambda: network.fetch_spec()["generation"] == 2, "the spec is written")
            for command in (KEY_CHANGE, ("station", "export")):
                with pytest.raises(LoadToolError, match="another command is writing to"):
                    network.run_on_station(*command)
        finally:
            process.kill()
    assert not (network.directory / STATION / "authority/api-key.new").exists()

    # The lock ends with its process, and a key change does not need the previous key's file.
    (network.directory / STATION / "authority/api-key").unlink()
    assert "The new key is in" in network.run_on_station(*KEY_CHANGE, "--all-at-once")
    network.run_on_station("key", "list")
    network.check_key_is_refused(key, 0)


def test_update_delivers_a_key_that_only_the_directory_has(network):
    """That is also the state after the only coordinator's card is restored."""
    [board] = network.set_up_minimal_station(1)
    previous_key = network.read_api_key()
    board.cut_power()
    network.run_on_station("replace", "--coordinator", 0, "--new-api-key")
    key = network.read_api_key()
    board.switch_on()  # The replacement is never installed.
    network.wait_for_states(client=network.connect_client(key=previous_key))
    assert "The new key is in" in network.run_on_station(*UPDATE)
    assert network.read_api_key() == key
    network.run_on_station("key", "list")
    network.check_key_is_refused(previous_key, 0)
