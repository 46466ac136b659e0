"""The coded attention cache: budgets, prefix reuse, repair and failover."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from load_tool.api_client import HttpStatusError
from load_tool.generators import generate_long_workload
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import (
    get_counter,
    make_requests,
    run_checked_traffic,
    run_checked_workload,
)

BLOCK_POSITIONS = 64
# A block of `tiny` has 64 positions x 4 layers x 2 KV heads x 32 channels, for K and for V.
BLOCK_BYTES = BLOCK_POSITIONS * 4 * 2 * 32 * 2
DRAINS_PATH = "/v1/maintenance/drains"
LONG_SESSIONS = {"client_count": 3, "prompt_tokens": 1000, "max_tokens": 7000}


def start_two_liars(station, traffic):
    traffic.apply_fault("lie", "device:2,9", mode="off_by_one")
    wait_until(lambda: station.fetch_excluded_devices() == [2, 9], "the liars are excluded")


def wait_for_reply(replica, path, method="GET", is_expected=bool):
    """Repeats the call, also after status 503, until its JSON reply satisfies `is_expected`."""

    def has_expected_reply():
        try:
            return is_expected(replica.fetch_json(path, method))
        except HttpStatusError as error:
            if error.status != 503:
                raise
            return False

    wait_until(has_expected_reply, f"{method} {path} has the expected reply")


def set_coordinator_drains(station, is_drained):
    def has_drain_state(status):
        return all(node["is_drained"] == is_drained for node in status["coordinators"])

    for replica in station.replicas:
        wait_for_reply(replica, f"{DRAINS_PATH}/coordinator", "POST" if is_drained else "DELETE")
    for replica in station.replicas:
        wait_for_reply(replica, "/v1/status", is_expected=has_drain_state)


def start_held_requests(station, request_count):
    """Starts the next `request_count` requests of a drained station on drained coordinators."""

    def are_all_held(state):
        return len(state["held_request_ids"]) == request_count

    replica = station.replicas[0]
    wait_for_reply(replica, "/v1/maintenance", is_expected=are_all_held)
    set_coordinator_drains(station, True)
    wait_for_reply(replica, f"{DRAINS_PATH}/station", "DELETE")


def run_held_requests(station, request_count):
    def are_all_finished(requests):
        return all(request["state"] not in ("queued", "running") for request in requests["data"])

    replica = station.replicas[0]
    start_held_requests(station, request_count)
    wait_for_reply(replica, "/v1/requests", is_expected=are_all_finished)
    wait_for_reply(replica, f"{DRAINS_PATH}/station", "POST")
    set_coordinator_drains(station, False)


def run_workload_with_fixed_owners(station, document, batch_sizes):
    """As run_checked_workload, but an impairment for lack of CPU time moves no request.

    A drained coordinator is already impaired, and no request moves between impaired coordinators.
    It accepts no request, so each batch of `batch_sizes` first waits in the station's drain.
    """
    wait_for_reply(station.replicas[0], f"{DRAINS_PATH}/station", "POST")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_checked_workload, station, document)
        for batch_size in batch_sizes:
            run_held_requests(station, batch_size)
        return future.result()


@pytest.mark.parametrize("budget_bytes", [0, 5 * BLOCK_BYTES, None])
def test_every_resident_budget_gives_the_reference_answers(launch_station, budget_bytes):
    arguments = () if budget_bytes is None else ("--resident-cache-bytes", budget_bytes)
    document = generate_long_workload(
        seed=1, preset="tiny", request_count=6, prompt_tokens=700, max_tokens=300
    )
    history = run_checked_workload(launch_station("--faulty-devices", *arguments), document)
    has_cache_rounds = history.counters["codedlm_cache_rounds_total"] > 0
    assert has_cache_rounds or budget_bytes is None


@pytest.mark.parametrize("arguments", [(), ("--resident-cache-bytes", 0)], ids=["default", "zero"])
def test_prefix_is_reused_across_owners_and_turns(launch_station, arguments):
    first, *others = make_requests(10, prefix="p0", prompt_tokens=30)
    follow_up = first | {"id": "follow-up", "prefix": None, "follows": "r0"}
    document = {
        "prefixes": {"p0": {"seed": 7, "tokens": 10 * BLOCK_POSITIONS}},
        "requests": [first, *(other | {"waits_for": ["r0"]} for other in others), follow_up],
    }
    station = launch_station(*arguments)

    history = run_workload_with_fixed_owners(station, document, batch_sizes=[1, 10])

    cached_counts = {client.id: client.cached_token_count for client in history.clients}
    assert cached_counts.pop("r0") == 0
    assert cached_counts.pop("follow-up") >= 12 * BLOCK_POSITIONS
    assert set(cached_counts.values()) == {10 * BLOCK_POSITIONS}
    for replica in station.replicas:  # Every coordinator owned some of the requests.
        assert replica.fetch_metrics()["codedlm_cached_tokens_total"] > 0


@pytest.mark.parametrize("action", ["reboot", "wipe"])
def test_rebuilt_shares_carry_the_sessions(launch_station, action):
    station = launch_station("--faulty-devices", "--resident-cache-bytes", 0)
    with run_checked_traffic(station, **LONG_SESSIONS) as traffic:
        start_two_liars(station, traffic)
        sessions = traffic.list_open_requests()
        traffic.apply_fault("kill", "device:0,12")
        traffic.wait_for_tokens(2 * BLOCK_POSITIONS)
        traffic.apply_fault("restart" if action == "reboot" else "wipe_restart", "device:0,12")
        traffic.wait_for_rejoin()
        assert get_counter(traffic, "repaired_block_shares") > 0

        # Exactly k = 8 devices remain, so every round needs the shares of both rebuilt ones.
        traffic.apply_fault("kill", "device:1,3,4,5")
        traffic.wait_for_tokens(100)
        assert traffic.list_open_requests() == sessions
        assert get_counter(traffic, "recomputed_tokens") == 0


def test_wrong_repair_data_does_not_incriminate_the_rebuilding_device(launch_station):
    station = launch_station("--faulty-devices", "--resident-cache-bytes", 0)
    with run_checked_traffic(station, **LONG_SESSIONS) as traffic:
        traffic.apply_fault("lie", "device:2,9", mode="off_by_one", scope="rebuild")
        traffic.apply_fault("wipe_restart", "device:0")
        traffic.wait_for_rejoin()
        assert get_counter(traffic, "repaired_block_shares") > 0
        traffic.apply_fault("kill", "device:1,3")
        traffic.wait_for_tokens(100)
    assert 0 not in traffic.history.excluded_devices


@pytest.mark.parametrize("arguments", [(), ("--resident-cache-bytes", 0)], ids=["default", "zero"])
def test_failover_takes_over_the_cache_without_recomputing_it(launch_station, arguments):
    station = launch_station("--faulty-devices", *arguments)
    with run_checked_traffic(
        station, **LONG_SESSIONS | {"prompt_tokens": 3000, "max_tokens": 5000}
    ) as traffic:
        start_two_liars(station, traffic)
        traffic.wait_for_tokens(100)
        request_id = traffic.list_open_requests()[0].request_id
        owner_id = station.replicas[0].fetch_json(f"/v1/requests/{request_id}")["owner"]
        prefilled_count = get_counter(traffic, "prefilled_tokens")
        traffic.apply_fault("kill", f"coordinator:{owner_id}")
        traffic.wait_for_tokens(100)
        repeated_count = get_counter(traffic, "prefilled_tokens") - prefilled_count
        # The standby may lag by a few steps; without it, 3,100 tokens or more are recomputed.
        assert repeated_count + get_counter(traffic, "recomputed_tokens") < 1000


@pytest.mark.parametrize("target", ["device:all", "all"], ids=["devices", "station"])
def test_sessions_are_recomputed_after_the_cache_is_lost(launch_station, target):
    # Wiped devices lose their files anyway, while the coordinators keep the blocks' metadata files.
    no_disk_cache = ("--coordinator-option", "disk_cache_bytes=0") if target == "all" else ()
    station = launch_station("--faulty-devices", "--resident-cache-bytes", 0, *no_disk_cache)
    with run_checked_traffic(station, **LONG_SESSIONS) as traffic:
        start_two_liars(station, traffic)
        sessions = traffic.list_open_requests()
        traffic.apply_fault("power_cut_all" if target == "all" else "wipe_restart", target)
        traffic.apply_fault("restart", target)
        traffic.wait_for_tokens(100)
        assert traffic.list_open_requests() == sessions
        assert get_counter(traffic, "recomputed_tokens") > 0


def test_admission_queues_what_does_not_fit_and_refuses_what_never_fits(launch_station):
    station = launch_station("--coordinator-option", "device_memory_bytes=200500000")
    config_file = station.coordinators[0].entry["config_file"]
    plan = run_command(get_binary_path(), "plan", "--config", config_file, "--tokens", 100)
    max_token_count = int(re.search(r"one request has at most (\d+) tokens", plan)[1])
    assert max_token_count < 2000

    body = {"prompt": [1] * max_token_count, "max_tokens": 1}
    with pytest.raises(HttpStatusError, match=f"HTTP 400.* bytes .* {max_token_count} tokens"):
        station.replicas[0].fetch_json("/v1/completions", "POST", body)

    # Each coordinator has memory for one of these requests at a time.
    requests = make_requests(6, prompt_tokens=max_token_count - 100, max_tokens=100)
    history = run_checked_workload(station, {"requests": requests})
    assert [client.outcome for client in history.clients] == ["completed"] * 6
    spans = [(client.token_times_s[0], client.token_times_s[-1]) for client in history.clients]
    assert max(start for start, _ in spans) > min(end for _, end in spans)


def test_shares_that_are_sent_in_parts_carry_the_sessions(launch_station, small_model):
    station = launch_station("--resident-cache-bytes", 0, model=small_model)
    document = {"requests": make_requests(1, prompt_tokens=130, max_tokens=40)}
    counters = run_workload_with_fixed_owners(station, document, batch_sizes=[1]).counters
    assert counters["codedlm_cache_rounds_total"] > 0
    assert counters["codedlm_recomputed_tokens_total"] == 0
