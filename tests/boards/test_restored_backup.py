"""The only coordinator's card is restored from a backup while the device is off."""

import shutil
from contextlib import suppress

import pytest
from board_network import UPDATE, open_board_network, requires_root

from load_tool.api_client import CONNECTION_ERRORS
from load_tool.processes import wait_until

pytestmark = [requires_root, pytest.mark.xdist_group("restored_backup")]


def fetch_status_code(client, path):
    with suppress(*CONNECTION_ERRORS), client.send_request("GET", path) as response:
        return response.status


@pytest.fixture(scope="module")
def status_codes(tmp_path_factory, tiny_model):
    """Returns what the restored store answers to a revoked and a replaced key, and its health."""
    with open_board_network(tmp_path_factory.mktemp("backup"), tiny_model) as network:
        [board] = network.set_up_minimal_station(1)
        administrator = network.connect_client()
        user = network.connect_client(key=network.run_on_station("key", "create", "ana").strip())
        network.back_up_cooperative()
        board.switch_off()
        card = shutil.copytree(board.directory, network.directory / "card")
        board.switch_on()
        network.wait_for_states()
        network.run_on_station("key", "revoke", "ana")
        network.run_on_station(*UPDATE, "--new-api-key")
        for each_board in network.boards:
            each_board.switch_off()
        shutil.rmtree(board.directory)
        card.rename(board.directory)
        board.switch_on()
        wait_until(lambda: has_store(administrator), "the store starts without the device")
        return {
            "user": fetch_status_code(user, "/v1/requests"),
            "administrator": fetch_status_code(administrator, "/v1/requests"),
            "operator_route": fetch_status_code(administrator, "/v1/boards"),
            "key_list": network.run_codedlm("key", "list", "--directory", "backup/stations/north"),
            "health_reasons": administrator.fetch_json("/v1/status")["health_reasons"],
        }


def has_store(client):
    with suppress(*CONNECTION_ERRORS):
        return client.fetch_json("/spec-revision")["has_store"]


def test_restored_backup_serves_no_user_while_the_devices_are_off(status_codes):
    assert status_codes["user"] == 503
    assert "store_unconfirmed" in [reason["code"] for reason in status_codes["health_reasons"]]


def test_restored_backup_refuses_the_replaced_administrator_key_while_the_devices_are_off(
    status_codes,
):
    assert status_codes["administrator"] == 503


def test_restored_backup_refuses_the_replaced_key_but_obeys_the_directory(status_codes):
    assert status_codes["operator_route"] == 503
    assert "ana" in status_codes["key_list"]
