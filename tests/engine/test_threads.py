"""Nodes with the four threads that they have on a board. `up` gives them fewer on most machines."""

from station_checks import run_checked_traffic


def test_nodes_with_four_threads_match_the_reference_beside_a_liar(launch_station, small_model):
    # The rounds of `tiny` are too small to be divided among threads.
    station = launch_station(
        *("--faulty-devices", "--resident-cache-bytes", 1_000_000),
        *("--coordinator-option", "thread_count=4", "--device-option", "thread_count=4"),
        model=small_model,
    )
    with run_checked_traffic(station, client_count=4, prompt_tokens=140) as traffic:
        traffic.apply_fault("lie", "device:2", mode="off_by_one", scope="all", seed=1)
        traffic.wait_for_tokens(10)
    assert traffic.history.excluded_devices == [2]
