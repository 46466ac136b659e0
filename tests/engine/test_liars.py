"""Lying devices are corrected and excluded on evidence, and honest ones never are (P1, P4, P5)."""

import pytest

from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import format_devices, get_counter, get_model_directory, run_checked_traffic

WITHOUT_RESIDENT_CACHE = ("--resident-cache-bytes", 0)


def wait_for_exclusions(station, device_ids):
    wait_until(
        lambda: all(
            [device["id"] for device in status["devices"] if device["state"] == "excluded"]
            == device_ids
            for status in station.fetch_statuses() or [{"devices": []}]
        ),
        f"every replica reports exactly {device_ids} as excluded",
    )


def verify_evidence(station, path):
    model_directory = get_model_directory(station)
    return run_command(get_binary_path(), "evidence", "verify", path, "--model", model_directory)


def verify_all_evidence(station):
    exclusions = station.replicas[0].fetch_json("/v1/status")["exclusions"]
    assert exclusions
    for exclusion in exclusions:
        output = verify_evidence(station, station.download_evidence(exclusion))
        assert f"device {exclusion['device']} " in output.lower()


@pytest.mark.parametrize(
    "lies",
    [
        [("random_in_range", "all"), ("off_by_one", "all")],
        [("high_bit_flip", "decode"), ("zero_sum", "prefill")],
        [("replay_previous", "all"), ("swap_rows", "all")],
        [("off_by_one", "attention"), ("off_by_one", "output_projection")],
    ],
    ids=lambda lies: "+".join(f"{mode}-{scope}" for mode, scope in lies),
)
def test_two_liars_are_excluded_with_valid_evidence(launch_station, lies):
    station = launch_station("--faulty-devices", *WITHOUT_RESIDENT_CACHE)
    with run_checked_traffic(station, max_tokens=100) as traffic:
        for device_id, (mode, scope) in zip((2, 9), lies, strict=True):
            traffic.apply_fault("lie", f"device:{device_id}", mode=mode, scope=scope, seed=1)
        wait_for_exclusions(station, [2, 9])
        traffic.wait_for_tokens()
    verify_all_evidence(station)


def test_malformed_messages_never_exclude_a_device(launch_station):
    station = launch_station("--faulty-devices")
    with run_checked_traffic(station) as traffic:
        traffic.apply_fault("lie", "device:2,9", mode="malformed_message", seed=1)
        traffic.wait_for_tokens(200)
    assert traffic.history.excluded_devices == []


def test_liar_that_adds_1_in_one_round_of_10000_is_excluded(launch_station):
    station = launch_station("--faulty-devices")
    with run_checked_traffic(station) as traffic:
        traffic.apply_fault("lie", "device:5", mode="off_by_one", probability=0.0001, seed=1)
        wait_for_exclusions(station, [5])
        traffic.wait_for_tokens()
    verify_all_evidence(station)


@pytest.mark.parametrize("liar_count", [2, 3, 5, 14])
def test_colluders_that_answer_first_cause_no_wrong_token(launch_station, liar_count):
    station = launch_station("--faulty-devices")
    liars = sorted(index * 5 % 14 for index in range(liar_count))
    with run_checked_traffic(station) as traffic:
        # A lying device skips its stalls, so the liars' shares arrive first.
        traffic.apply_fault(
            "throttle", "device:all", stall_probability=1, stall_min_ms=1, stall_max_ms=2
        )
        traffic.apply_fault(
            "lie", format_devices(liars), mode="alternative_codeword", respond_first=True, seed=1
        )
        if liar_count <= 4:  # k + f honest shares remain.
            wait_for_exclusions(station, liars)
        else:
            wait_until(
                lambda: (
                    any(status["pause_reason"] for status in station.fetch_statuses())
                    or station.fetch_excluded_devices() == liars
                ),
                "the station pauses or excludes the liars",
            )
            traffic.apply_fault("lie", format_devices(liars), mode="none")
        if len(station.fetch_excluded_devices()) <= 6:
            traffic.wait_for_tokens()


def test_exclusions_survive_restarts_until_the_board_is_replaced(launch_station):
    station = launch_station("--faulty-devices")
    with run_checked_traffic(station) as traffic:
        traffic.apply_fault("lie", "device:2,9", mode="off_by_one")
        wait_for_exclusions(station, [2, 9])
        traffic.apply_fault("lie", "device:2,9", mode="none")
        traffic.apply_fault("power_cut_all")
        traffic.apply_fault("restart", "all")
        traffic.apply_fault("wipe_restart", "device:2")
        traffic.wait_for_rejoin()
        traffic.wait_for_tokens()
        wait_for_exclusions(station, [2, 9])

        traffic.apply_fault("wipe_restart", "device:9", new_identity=True)
        wait_for_exclusions(station, [2])
        traffic.wait_for_rejoin()
        # One exclusion leaves a quorum of k + 1 = 9, which now needs the replacement.
        traffic.apply_fault("kill", "device:0,1,3,4")
        traffic.wait_for_tokens()
        assert get_counter(traffic, "weight_rounds") > 0
    verify_all_evidence(station)


def test_damaged_evidence_is_rejected(launch_station):
    station = launch_station("--faulty-devices")
    with run_checked_traffic(station, client_count=1) as traffic:
        traffic.apply_fault("lie", "device:2", mode="off_by_one")
        wait_for_exclusions(station, [2])
    [exclusion] = station.replicas[0].fetch_json("/v1/status")["exclusions"]
    listing = run_command(get_binary_path(), "evidence", "list", "--directory", station.directory)
    assert exclusion["evidence_file"] in listing
    path = station.download_evidence(exclusion)
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(LoadToolError, match="exited with 1: error:"):
        verify_evidence(station, path)
