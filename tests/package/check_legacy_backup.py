"""A card of release 0.5.0 is restored from a backup. scripts/test-package runs this."""

import shutil
from contextlib import suppress

import pytest
from legacy_release import LEGACY_BINARY

from boards.board_network import UPDATE, open_board_network
from load_tool.api_client import CONNECTION_ERRORS
from load_tool.processes import wait_until
from load_tool.station import get_binary_path


def wait_for_status_code(client):
    """Returns the status code of /v1/keys once the coordinator accepts or refuses the key."""

    def fetch_status_code():
        with suppress(*CONNECTION_ERRORS), client.send_request("GET", "/v1/keys") as response:
            return response.status != 503 and response.status

    return wait_until(fetch_status_code, "the coordinator checks the key")


@pytest.fixture
def replaced_key_client(tmp_path, tiny_model, monkeypatch):
    """Yields a client with the replaced key, after the loss of the key change was accepted."""
    operator_program = get_binary_path()
    monkeypatch.setenv("CODEDLM_BINARY", str(LEGACY_BINARY))
    with open_board_network(tmp_path, tiny_model) as network:
        [board] = network.set_up_minimal_station(1)
        network.program = operator_program
        replaced_key = network.read_api_key()
        client = network.connect_client(key=replaced_key)
        board.switch_off()
        card = shutil.copytree(board.directory, tmp_path / "card")
        board.switch_on()
        network.wait_for_states()
        network.run_on_station(*UPDATE, "--new-api-key")
        network.wait_for_states()
        network.check_key_is_refused(replaced_key, 0)
        witness_file = network.boards[-1].directory / "data/device/witness"
        record = witness_file.read_bytes()
        network.check_answer()
        wait_until(lambda: witness_file.read_bytes() != record, "the device has a later record")
        board.switch_off()
        shutil.rmtree(board.directory)
        card.rename(board.directory)
        board.switch_on()

        def is_loss_reported():
            with suppress(*CONNECTION_ERRORS):
                return "was confirmed" in client.fetch_text("/v1/status")

        wait_until(is_loss_reported, "the coordinator reports a loss")
        network.run_on_station("store", "accept-loss")
        yield client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only 'station update' replaces it")
def test_accepted_loss_on_a_legacy_card_keeps_the_replaced_key_invalid(replaced_key_client):
    assert wait_for_status_code(replaced_key_client) == 401
