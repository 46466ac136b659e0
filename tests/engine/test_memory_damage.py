"""Bit flips in the memory of real coordinator processes."""

from load_tool.processes import wait_until
from station_checks import run_checked_traffic


def fetch_coordinator(station, coordinator_id):
    return station.replicas[2].fetch_json("/v1/status")["coordinators"][coordinator_id]


def reports_memory_damage(station):
    return "memory was damaged" in (fetch_coordinator(station, 0)["reason"] or "")


def test_damaged_coordinator_repairs_its_cache_and_hands_its_requests_over(launch_station):
    station = launch_station()
    with run_checked_traffic(station, prompt_tokens=700, max_tokens=7000) as traffic:
        for seed in range(20):
            # A lack of CPU time also impairs a coordinator, which then reads no block for a while.
            wait_until(
                lambda: (
                    fetch_coordinator(station, 0)["owned_requests"] > 0
                    or reports_memory_damage(station)
                ),
                "coordinator 0 owns a request or reports memory damage",
            )
            traffic.apply_fault("flip_bits", "coordinator:0", count=3, seed=seed)
            if seed == 0:  # The shares of these devices are rebuilt from the damaged blocks.
                traffic.apply_fault("wipe_restart", "device:0,9")
            traffic.wait_for_tokens()
            if reports_memory_damage(station):
                break
        coordinator = fetch_coordinator(station, 0)
        assert coordinator["state"] == "impaired"
        assert "memory was damaged" in coordinator["reason"]
        assert sum(coordinator["memory_damage"].values()) >= 5
        metrics = station.replicas[0].fetch_metrics()
        assert metrics['codedlm_memory_damage_total{kind="resident_block"}'] > 0
        wait_until(
            lambda: fetch_coordinator(station, 0)["owned_requests"] == 0,
            "the impaired coordinator owns no request",
        )
        traffic.wait_for_rejoin()
        traffic.wait_for_tokens()
    assert station.fetch_excluded_devices() == []
