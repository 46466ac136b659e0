"""The status, the metrics and the exit codes report what is wrong with a running station."""

import json
import re
from pathlib import Path

from health_support import SMALL_STATION, exclude_liar, restart_with_full_disk, run_client
from load_tool.fleet import start_fleet
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import needs_root

RULES_DIRECTORY = Path(__file__).parents[2] / "packaging/prometheus"


def wait_for_health(station, expected_health, *expected_reasons):
    """Returns the first status with exactly these (code, node) pairs."""

    def find_status():
        for status in station.fetch_statuses():
            reasons = tuple((reason["code"], reason["node"]) for reason in status["health_reasons"])
            if (status["health"], reasons) == (expected_health, expected_reasons):
                return status
        return None

    return wait_until(find_status, f"the health is {expected_health} for {expected_reasons}")


def test_alert_rules_pass_their_promtool_tests():
    run_command("promtool", "test", "rules", RULES_DIRECTORY / "alerts_test.yml")


def test_health_follows_failures_until_the_station_pauses(launch_station):
    station = launch_station(*SMALL_STATION)
    status = wait_for_health(station, "ok")
    assert status["margin"] == {"devices": 1, "coordinators": 1}
    version = run_command(get_binary_path(), "--version").strip()
    for node in status["devices"] + status["coordinators"]:
        assert (node["address"], node["version"]) == ("127.0.0.1", version)

    exclude_liar(station, station.devices[1])
    station.kill_nodes([station.coordinators[2], station.devices[2]])
    reasons = [
        ("node_down", "coordinator-2"),
        ("device_excluded", "device-1"),
        ("node_down", "device-2"),
    ]
    status = wait_for_health(station, "degraded", *reasons)
    assert status["margin"] == {"devices": 0, "coordinators": 0}
    assert status["devices"][0]["disk_free_bytes"] > 0
    assert status["devices"][2]["disk_free_bytes"] is None

    def has_degraded_listing():
        result = run_client(station, "status")
        pattern = r"degraded.* 0 more devices may fail.*\n2 +unavailable +- +127.0.0.1 +\d+ s ago"
        return result.returncode == 0 and re.search(pattern, result.stdout, re.DOTALL)

    wait_until(has_degraded_listing, "'codedlm status' shows the last contact of device 2")

    metrics = station.replicas[0].fetch_text("/metrics")
    run_command("promtool", "check", "metrics", input_text=metrics)
    assert 'codedlm_station_health_reason{code="device_excluded",node="device-1"} 1' in metrics
    rules = (RULES_DIRECTORY / "alerts.yml").read_text()
    selectors = re.findall(r'\((codedlm_\w+(?:\{\w+="\w+")?)', rules)
    assert len(selectors) >= 6
    assert [selector for selector in selectors if f"\n{selector}" not in metrics] == [
        "codedlm_node_certificate_expiry_timestamp_seconds"  # Only a cooperative's expire.
    ]

    station.kill_nodes([station.devices[3]])
    reasons = [("paused", None), *reasons, ("node_down", "device-3")]
    assert wait_for_health(station, "paused", *reasons)["margin"]["devices"] == -1
    wait_until(lambda: run_client(station, "status").returncode == 3, "the exit code is 3")
    result = run_client(station, "status", "--json")
    assert (result.returncode, json.loads(result.stdout)["health"]) == (3, "paused")


@needs_root
def test_station_that_refuses_requests_for_a_full_disk_is_paused(launch_station):
    station = launch_station(*SMALL_STATION, "--coordinators", 1)
    restart_with_full_disk(station, station.coordinators[0], free_bytes=100 << 20)
    wait_for_health(station, "paused", ("refusing_requests", None), ("disk_full", "coordinator-0"))
    with station.replicas[0].send_request("POST", "/v1/completions", {"prompt": "a"}) as response:
        assert response.status == 429
    assert run_client(station, "status").returncode == 3


def test_fleet_status_names_a_delegating_and_an_unreachable_station(tiny_model, tmp_path):
    with start_fleet(tiny_model, tmp_path, [(*SMALL_STATION, "--coordinators", 1)] * 2) as stations:
        home, peer = stations
        peer.kill_nodes(peer.devices[:2])
        down_reasons = [("node_down", f"device-{slot}") for slot in range(2)]
        wait_for_health(peer, "degraded", ("delegating", None), *down_reasons)

        def wait_for_listing(pattern, expected_exit_code):
            def has_expected_listing():
                result = run_client(home, "fleet", "status")
                return result.returncode == expected_exit_code and re.search(pattern, result.stdout)

            wait_until(has_expected_listing, f"'codedlm fleet status' prints {pattern}")

        wait_for_listing("station-1: +peer stations do all the work", 0)
        peer.kill_nodes(peer.coordinators)
        wait_for_listing(r"station-1 +unreachable +\d+ s ago", 3)
