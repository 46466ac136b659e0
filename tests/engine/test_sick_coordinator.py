"""A coordinator that lags behind its peers is demoted, and its clients continue elsewhere."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_support import start_proxy, stream_completion
from health_support import SMALL_STATION, run_client
from load_tool.processes import wait_until
from load_tool.station import get_binary_path
from station_checks import needs_root, pause_store_member, run_checked_traffic, throttle_devices


def wait_for_demotion(station, coordinator_id, cause):
    def is_demoted_without_requests():
        replica = station.replicas[(coordinator_id + 1) % 3]
        report = replica.fetch_json("/v1/status")["coordinators"][coordinator_id]
        return f"demoted, because {cause}" in str(report["reason"]) and not report["owned_requests"]

    wait_until(is_demoted_without_requests, f"coordinator {coordinator_id} is demoted: {cause}")


def test_proxy_and_ask_leave_a_coordinator_whose_store_member_is_paused(launch_station):
    station = launch_station(*SMALL_STATION)
    replica = station.replicas[0]
    body = {"prompt": "Hi", "seed": 3, "max_tokens": 300}
    expected_text = stream_completion(replica, body | {"ignore_eos": True}).text
    throttle_devices(station)
    command = [get_binary_path(), "ask", "--url", replica.url, "--api-key", replica.api_key]
    command += ["--raw", "--ignore-eos", "--seed=3", "--max-tokens=300", "Hi"]
    with (
        start_proxy(replica) as client,
        subprocess.Popen(command, stdout=subprocess.PIPE) as ask,
        ThreadPoolExecutor() as executor,
    ):
        stream = client.completions.create(
            model="any", stream=True, extra_body={"ignore_eos": True}, **body
        )
        chunks = [next(stream)]
        wait_until(lambda: replica.fetch_json("/v1/status")["requests"]["running"] == 2, "both run")
        with pause_store_member(station.coordinators[0]):
            wait_for_demotion(station, 0, "its replica")
            assert "demoted, because its replica" in run_client(station, "status").stdout
            for device in station.devices:
                station.set_device_fault(device, "throttle", {})
            ask_output = executor.submit(ask.communicate)
            chunks += stream
            assert ask_output.result()[0].decode().rstrip("\n") == expected_text.rstrip("\n")
    assert "".join(chunk.choices[0].text for chunk in chunks) == expected_text


@needs_root
@pytest.mark.parametrize(
    ("action", "params", "cause"),
    [
        ("partition", {"peers": "coordinator:leader", "one_way": True}, "its replica"),
        ("throttle", {"link_mbit_per_s": 0.5}, ""),
    ],
    ids=["one_way_link", "slow_port"],
)
def test_follower_with_a_bad_link_is_demoted(launch_station, action, params, cause):
    station = launch_station(*SMALL_STATION, "--namespaces")
    with run_checked_traffic(station, prompt_tokens=20) as traffic:
        follower_id = (station.find_leader().id + 1) % 3
        traffic.apply_fault(action, f"coordinator:{follower_id}", **params)
        wait_for_demotion(station, follower_id, cause)
        traffic.wait_for_tokens(100)
