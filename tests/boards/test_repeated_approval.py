"""A client that has lost the response to an approval repeats the request."""

import http.client
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from board_network import COORDINATOR_HOSTS, requires_root

from load_tool.api_client import HttpStatusError
from load_tool.processes import find_children, find_process, wait_until

pytestmark = requires_root


def test_repeated_approval_returns_the_first_one(network):
    (*network.set_up_minimal_station(1), network.boards[-1])[1].switch_off()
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


def post_concurrently(clients, path, body):
    """Sends one request to each of `clients`, and returns their common response."""
    with ThreadPoolExecutor(len(clients)) as pool:
        responses = list(pool.map(lambda client: client.fetch_json(path, "POST", body), clients))
    assert responses == [responses[0]] * len(clients)
    return responses[0]


def test_repetition_succeeds_in_flight_and_with_an_expected_generation(network):
    network.create_station("--devices", 1, "-k", 1, "-f", 0)
    boards = [network.add_board(serial).switch_on() for serial in "abcd"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    boards[3].switch_off()
    network.add_board("spare").switch_on()
    [board] = network.wait_for_pending("spare")
    clients = [network.connect_client(coordinator_id) for coordinator_id in range(3)]
    wait_until(
        lambda: all(client.fetch_json("/v1/boards")["pending"] for client in clients),
        "the board is pending at each coordinator",
    )
    path, body = f"/v1/boards/{board['id']}/approve", {"device": 0, "expected_generation": 0}
    response = post_concurrently(clients, path, body)
    assert [record["generation"] for record in response["admissions"]] == [1]
    client = clients[0]
    assert client.fetch_json(path, "POST", body | {"expected_state": "unavailable"}) == response

    network.add_board("other").switch_on()
    [board] = network.wait_for_pending("other")
    with pytest.raises(HttpStatusError, match="device 0 has changed"):
        client.fetch_json(f"/v1/boards/{board['id']}/approve", "POST", body)


def test_repeated_reinstatement_returns_the_first_one(network):
    devices = network.set_up_small_station()
    network.cause_exclusion(devices[1], 1)
    devices[1].switch_off()
    client, path = network.connect_client(), "/v1/devices/1/reinstate"
    response = client.fetch_json(path, "POST", {"reason": "overheated"})
    assert client.fetch_json(path, "POST", {"reason": "overheated"}) == response
    with pytest.raises(HttpStatusError, match="device 1 is not excluded"):
        client.fetch_json(path, "POST", {"reason": "another reason"})
    assert network.fetch_boards()["nodes"][2]["generation"] == 1


def test_abandoned_reinstatement_keeps_the_exclusion(network):
    devices = network.set_up_small_station()
    network.cause_exclusion(devices[1], 1)
    devices[1].switch_off()
    client, path = network.connect_client(), "/v1/devices/1/reinstate"
    [coordinator] = find_children([find_process(network.boards[0]._process.pid)])
    connection = http.client.HTTPSConnection(COORDINATOR_HOSTS[0], 8443, context=client.tls_context)
    headers = {"Authorization": f"Bearer {client.api_key}", "Content-Type": "application/json"}
    with closing(connection):
        connection.request("GET", "/v1/status", headers=headers)
        connection.getresponse().read()
        coordinator.send_signal(signal.SIGSTOP)
        wait_until(coordinator.is_paused, "the coordinator is paused")
        connection.request("POST", path, b'{"reason": "abandoned"}', headers)
    coordinator.send_signal(signal.SIGCONT)
    network.wait_for_pending()
    assert network.fetch_boards()["nodes"][2]["state"] == "excluded"
    network.run_on_station("board", "reinstate", "--device", 1, "--reason", "overheated")
    assert "abandoned" not in network.run_on_station("board", "history")


def test_both_nodes_of_a_shared_board_are_approved_at_once(network):
    network.create_station("--boards", 4, "--devices", 4, "-k", 2, "-f", 0)
    boards = [network.add_board(serial).switch_on() for serial in "abcd"]
    network.run_on_station("station", "setup", "--yes", "--coordinator-boards", "a,b,c")
    network.wait_for_states()
    network.check_answer()
    # With a voter and two devices down, a commit is not confirmed until one of them returns.
    boards[1].cut_power()
    boards[3].switch_off()
    spare = network.add_board("spare").switch_on()
    network.wait_for_states(dict.fromkeys(("coordinator-1", "device-1", "device-3"), "unavailable"))
    network.wait_for_pending("spare")

    def fetch_new_generations():
        nodes = network.fetch_boards()["nodes"]
        return {(node["role"], node["id"]) for node in nodes if node["generation"] == 1}

    with ThreadPoolExecutor(1) as pool:
        arguments = ("board", "approve", "spare", "--coordinator", 1, "--yes")
        approval = pool.submit(network.run_on_station, *arguments)
        approved_nodes = wait_until(fetch_new_generations, "an approval is stored")
        boards[3].switch_on()
    assert approved_nodes == {("coordinator", 1), ("device", 1)}
    # The command may have timed out at each coordinator, which leaves the approval in force.
    assert not approval.exception() or "no coordinator is available" in str(approval.exception())
    network.wait_for_states()
    assert (spare.directory / "device").exists()
