"""Answers and documents resume from the boards' disks after a power cut."""

import os

from load_tool.processes import wait_until
from station_checks import get_counter, run_checked_traffic

SESSION_COUNT = 3
PROMPT_BLOCK_COUNT = 24


def list_block_files(node):
    return sorted((node.data_directory / "disk-cache").glob("?" * 64))


def cut_power(traffic, damage_files=lambda: None):
    """Returns the tokens that were recomputed until every answer had continued."""
    recomputed_count = get_counter(traffic, "recomputed_tokens")
    traffic.apply_fault("power_cut_all", "all")
    damage_files()
    traffic.apply_fault("restart", "all")
    traffic.wait_for_tokens(20)
    return get_counter(traffic, "recomputed_tokens") - recomputed_count


def test_answers_resume_from_intact_files_and_survive_damaged_ones(launch_station):
    station = launch_station("--faulty-devices")
    prompt_token_count = 64 * PROMPT_BLOCK_COUNT
    with run_checked_traffic(
        station, client_count=SESSION_COUNT, prompt_tokens=prompt_token_count, max_tokens=6500
    ) as traffic:
        traffic.apply_fault("lie", "device:2", mode="off_by_one", scope="attention")
        sessions = traffic.list_open_requests()
        wait_until(
            lambda: all(
                len(list_block_files(device)) >= SESSION_COUNT * PROMPT_BLOCK_COUNT
                for device in station.devices
            ),
            "every device has saved the prompts",
        )
        assert cut_power(traffic) < SESSION_COUNT * prompt_token_count / 2
        assert get_counter(traffic, "restored_blocks") > 0

        def truncate_files():
            for node in station.nodes:
                for path in list_block_files(node)[::8]:
                    os.truncate(path, path.stat().st_size // 2)

        assert cut_power(traffic, truncate_files) > 0
        assert traffic.list_open_requests() == sessions
    assert set(traffic.history.excluded_devices) <= {2}


def test_files_are_deleted_with_their_requests(launch_station):
    station = launch_station("--coordinator-option", "request_retention_seconds=5")
    body = {"prompt": list(range(3, 203)), "max_tokens": 1}
    station.replicas[0].fetch_json("/v1/completions", "POST", body)
    wait_until(lambda: list_block_files(station.devices[0]), "a device has saved a share")
    wait_until(lambda: not any(map(list_block_files, station.nodes)), "all files are deleted")
