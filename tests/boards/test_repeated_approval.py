"""A client that has lost the response to an approval repeats the request."""

import pytest
from board_network import requires_root
from test_update_record import set_up_two_boards

from load_tool.api_client import HttpStatusError

pytestmark = requires_root


def test_repeated_approval_returns_the_first_one(network):
    set_up_two_boards(network)[1].switch_off()
    spare = network.add_board("spare").switch_on()
    [board] = network.wait_for_pending("spare")
    network.wait_for_states({"coordinator-0": "paused", "device-0": "unavailable"})
    client, path = network.connect_client(), f"/v1/boards/{board['id']}/approve"
    response = client.fetch_json(path, "POST", {"device": 0})
    assert client.fetch_json(path, "POST", {"device": 0}) == response
    spare.wait_for_log("in use as device-0")
    for body in ({"device": 0}, {}):
        assert client.fetch_json(path, "POST", body) == response
    with pytest.raises(HttpStatusError, match="no pending board"):
        client.fetch_json(path, "POST", {"coordinator": 0})
    assert network.fetch_boards()["nodes"][1]["generation"] == 1
