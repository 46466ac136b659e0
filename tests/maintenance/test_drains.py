"""Drains of a paused station, and drains that are repeated or fail."""

import signal
import socket
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from test_maintenance import kill_devices, run_codedlm

from api_support import LONG_REQUEST
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until


def test_only_one_coordinator_of_a_paused_station_is_safe_to_restart(launch_station):
    station = launch_station()
    kill_devices(station, station.devices[:5])

    def list_states():
        statuses = station.fetch_statuses()
        return [entry["state"] for status in statuses for entry in status["coordinators"]]

    wait_until(lambda: list_states() == ["paused"] * 9, "the coordinators are paused")
    run_codedlm(station, "drain", "--coordinator=0")
    error = run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=0", exit_code=1)
    assert "coordinator 0 is drained" in error


def test_failed_station_drain_ends_no_other_drain(launch_station):
    station = launch_station()
    replica = station.replicas[0]
    run_codedlm(station, "drain", "--coordinator=2")
    with replica.send_request("POST", "/v1/completions", LONG_REQUEST) as response:
        while not response.readline().startswith(b"data:"):
            pass
        run_codedlm(station, "drain", "--station", "--timeout-seconds=0", exit_code=1)
    assert not replica.fetch_json("/v1/maintenance")["is_station_drained"]
    assert station.replicas[2].fetch_json("/v1/maintenance")["is_coordinator_drained"]


def test_maintenance_state_lists_held_requests_by_their_api_ids(launch_station):
    station = launch_station()
    replica = station.replicas[0]
    replica.fetch_json("/v1/maintenance/drains/station", "POST")
    with replica.send_request("POST", "/v1/completions", LONG_REQUEST):
        [request] = replica.fetch_json("/v1/requests")["data"]
        assert replica.fetch_json("/v1/maintenance")["held_request_ids"] == [request["id"]]


def test_drain_belongs_to_an_upgrade_until_the_operator_requests_it(launch_station):
    replica = launch_station("--devices", 4, "-k", 2, "-f", 1).replicas[0]
    upgrade_body = {"is_upgrade_drain": True}
    states = [
        replica.fetch_json("/v1/maintenance/drains/station", "POST", body)["is_upgrade_drain"]
        for body in (upgrade_body, upgrade_body, None, upgrade_body)
    ]
    assert states == [True, True, False, False]


def test_coordinator_drain_ignores_a_client_that_the_station_drain_holds(launch_station):
    station = launch_station()
    run_codedlm(station, "drain", "--station")
    with station.replicas[1].send_request("POST", "/v1/completions", LONG_REQUEST) as response:
        assert response.status == 200
        run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=60")


def test_abandoned_resume_keeps_a_later_drain(launch_station):
    station = launch_station("--devices", 4, "-k", 2, "-f", 1)
    # A pause of over 1.5 s can end the abandoned call with status 503, which hides the bug.
    for _ in range(5):
        if not check_drain_after_abandoned_resume(station):
            pytest.fail("is_station_drained is false after an acknowledged drain")


def check_drain_after_abandoned_resume(station):
    """Returns whether the drain outlasts an earlier DELETE that a paused coordinator has queued."""
    path = "/v1/maintenance/drains/station"
    leader_index = station.coordinators.index(station.find_leader())
    paused_index = (leader_index + 1) % 3
    paused_node, replica = station.coordinators[paused_index], station.replicas[leader_index]

    def is_station_drained():
        return replica.fetch_json("/v1/maintenance")["is_station_drained"]

    station.signal_nodes([paused_node], signal.SIGSTOP, with_store_members=False)
    wait_until(paused_node.process.is_paused, "the coordinator is paused")
    with (
        suppress(TimeoutError),
        station.replicas[paused_index].send_request("DELETE", path, timeout_s=0.2),
    ):
        raise AssertionError("the paused coordinator sent a response")
    assert replica.fetch_json(path, "POST")["is_station_drained"]
    station.signal_nodes([paused_node], signal.SIGCONT, with_store_members=False)
    with suppress(LoadToolError):
        wait_until(lambda: not is_station_drained(), "the drain ends", timeout_s=5)
    return is_station_drained()


def test_coordinator_drain_ignores_two_clients_of_one_held_request(launch_station):
    station = launch_station()
    replica = station.replicas[1]
    run_codedlm(station, "drain", "--station")
    with replica.send_request("POST", "/v1/completions", LONG_REQUEST) as submission:
        path = f"/v1/requests/{submission.headers['X-Request-Id']}/stream"
        with replica.send_request("GET", path) as resumption:
            assert resumption.status == 200
            run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=60")


def test_coordinator_drain_waits_for_a_slow_reader_beside_a_held_request(launch_station):
    station = launch_station("--devices", 4, "-k", 2, "-f", 0)
    replica = station.replicas[1]
    body = LONG_REQUEST | {"max_tokens": 2000, "logprobs": 5}
    with station.replicas[0].send_request("POST", "/v1/completions", body) as response:
        path = f"/v1/requests/{response.headers['X-Request-Id']}/stream"
        assert b"[DONE]" in response.read()
    run_codedlm(station, "drain", "--station")
    address = urlsplit(replica.url)
    with (
        replica.send_request("POST", "/v1/completions", LONG_REQUEST),
        socket.socket() as reader,
    ):
        # These keep the kernel's buffers of both ends much smaller than the answer.
        reader.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.connect((address.hostname, address.port))
        headers = f"Host: {address.netloc}\r\nAuthorization: Bearer {replica.api_key}"
        reader.sendall(f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
        assert reader.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"
        with pytest.raises(AssertionError, match="2 clients wait on it"):
            run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=3")
        reader.close()
        run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=60")
