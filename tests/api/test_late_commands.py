"""Administrative writes that arrive late or repeatedly."""

import http.client
import itertools
import json
import signal
import socket
import threading
import uuid
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from load_tool.processes import find_children, wait_until
from load_tool.station import get_binary_path, run_command

SMALL_STATION = ("--devices", 4, "-k", 2, "-f", 1)


def make_command_headers(replica, revision_path="/v1/revision"):
    revision = replica.fetch_json(revision_path)["revision"]
    return {"X-Expected-Revision": str(revision), "Idempotency-Key": uuid.uuid4().hex}


def send_command(replica, method, path, headers, body=None):
    """Returns the status and the body of the response."""
    with replica.send_request(method, path, body, headers) as response:
        return response.status, json.load(response)


def test_command_is_applied_once_and_never_after_a_later_one(launch_station):
    station = launch_station(*SMALL_STATION)
    first, second = station.replicas[:2]
    location = ("--directory", station.directory)

    creation = ("POST", "/v1/keys", make_command_headers(first), {"user": "ana"})
    status, reply = send_command(first, *creation)
    assert status == 200
    assert send_command(second, *creation) == (200, reply)
    revocation = ("DELETE", "/v1/keys/ana", make_command_headers(first))
    assert [send_command(replica, *revocation)[0] for replica in (first, second)] == [200, 200]
    assert send_command(second, *creation)[0] == 409
    run_command(get_binary_path(), "key", "create", "ana", *location)
    assert send_command(second, *revocation)[0] == 409
    assert [key["is_revoked"] for key in first.fetch_json("/v1/keys")["data"]] == [False]

    # `resume` finds nothing to change, and fences both drains.
    station_path = "/v1/maintenance/drains/station"
    coordinator_path = "/v1/maintenance/drains/coordinator"
    late_drains = [
        (station_path, make_command_headers(first)),
        (coordinator_path, make_command_headers(first, f"{coordinator_path}/revision")),
    ]
    run_command(get_binary_path(), "resume", *location)
    assert [send_command(first, "POST", *drain)[0] for drain in late_drains] == [409, 409]
    state = first.fetch_json("/v1/maintenance")
    assert (state["is_station_drained"], state["is_coordinator_drained"]) == (False, False)


def test_command_with_a_revision_is_answered_after_a_half_close(launch_station):
    station = launch_station("--coordinators", 1, "--devices", 1, "-k", 1, "-f", 0)
    replica = station.replicas[0]
    headers = make_command_headers(replica) | {"Authorization": f"Bearer {replica.api_key}"}
    header_text = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    url = urlsplit(replica.url)
    (member,) = find_children([station.coordinators[0].process])
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        # The call outlasts the server's periodic check for closed connections.
        member.send_signal(signal.SIGSTOP)
        timer = threading.Timer(1, member.send_signal, [signal.SIGCONT])
        timer.start()
        request = f"POST /v1/maintenance/drains/station HTTP/1.1\r\n{header_text}\r\n"
        connection.sendall(request.encode())
        connection.shutdown(socket.SHUT_WR)
        status_line = connection.recv(12)
        timer.join()
    assert status_line == b"HTTP/1.1 200"
    assert replica.fetch_json("/v1/maintenance")["is_station_drained"]


def test_abandoned_call_undoes_no_later_key_change(launch_station):
    station = launch_station(*SMALL_STATION)
    leader_index = station.coordinators.index(station.find_leader())
    paused_index = (leader_index + 1) % 3
    paused_node = station.coordinators[paused_index]
    replica, paused_replica = station.replicas[leader_index], station.replicas[paused_index]
    for user in ("ana", "ben"):
        replica.fetch_json("/v1/keys", "POST", {"user": user})

    def revoke_on_paused_replica(user, timeout_s):
        path = f"/v1/keys/{user}"
        with paused_replica.send_request("DELETE", path, timeout_s=timeout_s) as response:
            return response.status

    station.signal_nodes([paused_node], signal.SIGSTOP, with_store_members=False)
    wait_until(paused_node.process.is_paused, "the coordinator is paused")
    with pytest.raises(TimeoutError):
        revoke_on_paused_replica("ana", timeout_s=0.5)
    replica.fetch_json("/v1/keys/ana", "DELETE")
    replica.fetch_json("/v1/keys", "POST", {"user": "ana"})
    with (
        pytest.raises(TimeoutError),
        paused_replica.send_request("POST", "/v1/keys", {"user": "cleo"}, timeout_s=0.5),
    ):
        pass
    replica.fetch_json("/v1/keys", "POST", {"user": "cleo"})
    replica.fetch_json("/v1/keys/cleo", "DELETE")
    station.signal_nodes([paused_node], signal.SIGCONT, with_store_members=False)

    # This call is queued behind the abandoned ones.
    wait_until(lambda: revoke_on_paused_replica("ben", timeout_s=60) == 200, "a later call ends")
    keys = replica.fetch_json("/v1/keys")["data"]
    is_revoked_by_user = {key["user"]: key["is_revoked"] for key in keys}
    assert is_revoked_by_user == {"ana": False, "ben": True, "cleo": True}


def test_revocation_with_an_undelivered_close_keeps_the_next_key(launch_station):
    station = launch_station(*SMALL_STATION)
    leader_index = station.coordinators.index(station.find_leader())
    paused_index = (leader_index + 1) % 3
    paused_node, replica = station.coordinators[paused_index], station.replicas[leader_index]
    address = urlsplit(station.replicas[paused_index].url).netloc
    headers = {"Authorization": f"Bearer {replica.api_key}"}
    user_indexes = itertools.count()

    def run_delayed_revocation():
        """Returns the user, or None if the pause has ended the call with status 503."""
        user = f"user-{next(user_indexes)}"
        replica.fetch_json("/v1/keys", "POST", {"user": user})
        headers.update(make_command_headers(replica))
        station.signal_nodes([paused_node], signal.SIGSTOP, with_store_members=False)
        wait_until(paused_node.process.is_paused, "the coordinator is paused")
        with closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request("DELETE", f"/v1/keys/{user}", headers=headers)
            replica.fetch_json(f"/v1/keys/{user}", "DELETE")
            replica.fetch_json("/v1/keys", "POST", {"user": user})
            station.signal_nodes([paused_node], signal.SIGCONT, with_store_members=False)
            if (status := connection.getresponse().status) != 503:
                assert status == 409
                return user
        wait_until(has_store, "the continued coordinator has the store")
        return None

    def has_store():
        with station.replicas[paused_index].send_request("GET", "/v1/keys") as response:
            return response.status == 200

    user = wait_until(run_delayed_revocation, "a delayed revocation has a final status")
    keys = replica.fetch_json("/v1/keys")["data"]
    assert [key["is_revoked"] for key in keys if key["user"] == user] == [False]


def test_revocation_finds_a_key_that_the_mirror_lacks(launch_station):
    station = launch_station(*SMALL_STATION)
    leader_index = station.coordinators.index(station.find_leader())
    stalled_index = (leader_index + 1) % 3
    replica, stalled_replica = station.replicas[leader_index], station.replicas[stalled_index]
    (member,) = find_children([station.coordinators[stalled_index].process])
    member.send_signal(signal.SIGSTOP)
    wait_until(member.is_paused, "the member is paused")
    key = replica.fetch_json("/v1/keys", "POST", {"user": "ana"})["key"]

    def revoke_key():
        with stalled_replica.send_request("DELETE", f"/v1/keys/{key}") as response:
            return None if response.status == 503 else response.status

    timer = threading.Timer(1, member.send_signal, [signal.SIGCONT])
    timer.start()
    status = wait_until(revoke_key, "the revocation has a final status")
    timer.join()
    assert status == 200
    assert [record["is_revoked"] for record in replica.fetch_json("/v1/keys")["data"]] == [True]
