"""One prompt on all three coordinators, while one that computes slices of it fails."""

import signal

import pytest

from load_tool.runner import RunOptions, run_workload
from load_tool.workload import parse_workload
from station_checks import check_history, make_requests

PROMPT_TOKEN_COUNT = 2500


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_answer_is_right_when_a_helping_coordinator_fails_in_mid_prompt(
    launch_station, small_model, action
):
    station = launch_station(model=small_model)
    failed_nodes = []

    def fail_first_helping_coordinator(clients, time_s):
        for node, replica in zip(station.coordinators, station.replicas, strict=True):
            if failed_nodes or replica.fetch_metrics()["codedlm_slice_tokens_total"] == 0:
                continue
            failed_nodes.append(node)
            if action == "kill":
                station.kill_nodes(failed_nodes)
            else:
                station.signal_nodes(failed_nodes, signal.SIGSTOP, with_store_members=True)
            prefilled_count = sum(
                other.fetch_metrics()["codedlm_prefilled_tokens_total"]
                for other in station.replicas
                if other is not replica
            )
            assert prefilled_count < PROMPT_TOKEN_COUNT
        return False

    document = {"requests": make_requests(1, prompt_tokens=PROMPT_TOKEN_COUNT, max_tokens=20)}
    options = RunOptions(timeout_s=600, should_cancel=fail_first_helping_coordinator)
    try:
        history = run_workload(parse_workload(document), station, options)
    finally:
        if action == "pause":
            station.signal_nodes(failed_nodes, signal.SIGCONT, with_store_members=True)

    assert len(failed_nodes) == 1
    assert history.clients[0].outcome == "completed"
    check_history(station, history)
