"""Peer stations generate for a busy or broken station, and their failures change no answer."""

import signal
from contextlib import ExitStack

import pytest

from api_support import compute_reference_tokens, make_request
from load_tool.fleet import start_fleet
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import run_checked_traffic

SMALL_STATION = ("--devices", 4, "-k", 2, "-f", 1, "--faulty-devices")


@pytest.fixture
def stations(tiny_model, tmp_path):
    with start_fleet(tiny_model, tmp_path, [SMALL_STATION] * 3) as fleet:
        yield fleet


def wait_for_delegations(station, expected):
    """`expected` tells for each peer whether it runs any of the station's requests."""

    def has_expected_delegations():
        peers = station.fetch_statuses()[0]["peers"]
        return [peer["delegated_requests"] > 0 for peer in peers] == expected

    wait_until(has_expected_delegations, f"the peers with delegated requests are {expected}")


def test_peer_returns_its_hosted_requests_when_its_model_changes(stations, tiny_model, tmp_path):
    home, peer, _ = stations
    codedlm, other_model = get_binary_path(), tmp_path / "other-model"
    run_command(codedlm, "model", "generate", "--preset=tiny", "--seed=2", "--output", other_model)
    with run_checked_traffic(home, client_count=15, prompt_tokens=20, max_tokens=200) as traffic:
        wait_for_delegations(home, [True, True])
        run_command(codedlm, "model", "install", other_model, "--directory", peer.directory)
        wait_for_delegations(home, [False, True])
        traffic.wait_for_tokens()
        run_command(codedlm, "model", "install", tiny_model, "--directory", peer.directory)
        wait_for_delegations(home, [True, True])


def test_busy_station_delegates_and_survives_its_peers(stations):
    home, first_peer, second_peer = stations
    with run_checked_traffic(home, client_count=15, prompt_tokens=20, max_tokens=600) as traffic:
        wait_for_delegations(home, [True, True])
        listing = run_command(get_binary_path(), "status", "--directory", home.directory)
        assert "station-2" in listing
        traffic.apply_fault("kill", "coordinator:leader")
        traffic.wait_for_tokens()
        first_peer.kill_nodes(first_peer.nodes)
        wait_for_delegations(home, [False, True])
        traffic.wait_for_tokens()
        second_peer.signal_nodes(second_peer.coordinators, signal.SIGSTOP, with_store_members=False)
        wait_for_delegations(home, [False, False])
        traffic.wait_for_tokens()


def test_station_without_devices_answers_through_peers_with_a_liar(stations):
    home, first_peer, second_peer = stations
    first_peer.set_device_fault(first_peer.devices[0], "lie", {"mode": "off_by_one"})
    with run_checked_traffic(home, client_count=6, prompt_tokens=20, max_tokens=200) as traffic:
        traffic.apply_fault("kill", "device:0,1,2")
        wait_for_delegations(home, [True, True])
        traffic.wait_for_tokens(250)
        wait_until(lambda: first_peer.fetch_excluded_devices() == [0], "the liar is excluded")
    assert second_peer.fetch_excluded_devices() == []


def test_new_owner_adopts_the_job_and_its_cache_at_the_peer(tiny_model, tmp_path):
    layout = ("--devices", 1, "-k", 1, "-f", 0, "--faulty-devices")
    stall = {"stall_probability": 1, "stall_min_ms": 20, "stall_max_ms": 20}
    # No block becomes full, so only a standby can have the cache.
    body = make_request(prompt=[7] * 20, max_tokens=40)
    with start_fleet(tiny_model, tmp_path, [layout] * 2) as (home, peer), ExitStack() as stack:
        for station in (home, peer):
            station.set_device_fault(station.devices[0], "throttle", stall)
        leader_id = home.find_leader().id
        replica = home.replicas[leader_id]
        ids = []

        def submit_requests(count):
            submissions = [
                replica.send_request("POST", "/v1/completions", body | {"stream": True})
                for _ in range(count)
            ]
            ids.extend(stack.enter_context(each).headers["X-Request-Id"] for each in submissions)

        def fetch_requests(is_expected):
            requests = [replica.fetch_json(f"/v1/requests/{each}") for each in ids]
            return all(map(is_expected, requests)) and requests

        # The measured speeds of the stations decide which jobs go to the peer.
        delegated = []
        while not delegated:
            assert len(ids) < 24, "no follower has delegated a job"
            submit_requests(6)
            started = wait_until(
                lambda: fetch_requests(lambda r: r["token_ids"]), "all have a token"
            )
            delegated = [
                request
                for request in started
                if request["computed_at"] == ["station-1"]
                and request["owner"] != leader_id
                and not request["finish_reason"]
            ]
        adopted = min(delegated, key=lambda request: len(request["token_ids"]))
        follower = home.coordinators[adopted["owner"]]
        home.kill_nodes([follower])

        def has_moved(request):
            is_ended = request["finish_reason"] and request["id"] != adopted["id"]
            return is_ended or request["owner"] != follower.id

        wait_until(lambda: fetch_requests(has_moved), "they have moved")
        for station in (home, peer):
            station.set_device_fault(station.devices[0], "throttle", {})
        finished = wait_until(lambda: fetch_requests(lambda r: r["finish_reason"]), "all finish")
        metrics = [each.fetch_metrics() for each in peer.replicas]
    expected_tokens = compute_reference_tokens(tiny_model, body)
    assert [r["token_ids"] for r in finished] == [expected_tokens] * len(ids)
    assert [r["computed_at"] for r in finished] == [r["computed_at"] for r in started]
    assert sum(each["codedlm_recomputed_tokens_total"] for each in metrics) < len(body["prompt"])
