"""A station without a technician re-encodes itself, and uses excluded devices on probation."""

import json

import openai

from api_support import compute_reference_tokens, make_request, post_completion
from health_support import exclude_liar, run_client
from load_tool.processes import wait_until
from station_checks import run_checked_traffic

SEVEN_DEVICES = ("--devices", 7, "-k", 4, "-f", 1, "--faulty-devices")


def wait_for_status(station, condition, description):
    def find_status():
        return next(filter(condition, station.fetch_statuses()), None)

    return wait_until(find_status, description)


def wait_for_code(station, k):
    def has_code(status):
        reasons = [reason["code"] for reason in status["health_reasons"]]
        return status["code"]["k"] == k and not {"reencoding", "paused"} & set(reasons)

    return wait_for_status(station, has_code, f"the station serves with k = {k}")


def list_actions(status, kind):
    return [action for action in status["remediation"]["actions"] if action["kind"] == kind]


def test_station_reencodes_through_a_power_cut_and_returns_to_its_code(launch_station):
    station = launch_station(
        *SEVEN_DEVICES, "--coordinator-option", "board_failure_timeout_seconds=2"
    )
    with run_checked_traffic(station) as traffic:
        traffic.apply_fault("kill", "device:0,1,2")
        wait_for_status(station, lambda status: status["code"]["k"] == 2, "a re-encoding starts")
        survivors = [*station.coordinators, *station.devices[3:]]
        station.kill_nodes(survivors)
        for node in survivors:
            station.start_node(node)
        status = wait_for_code(station, 2)
        traffic.wait_for_tokens()
        assert "code_reduced" in [reason["code"] for reason in status["health_reasons"]]
        assert status["remediation"]["configured_k"] == 4
        assert "re-encoded the model from k = 4 to k = 2" in run_client(station, "status").stdout

        traffic.apply_fault("restart", "device:stopped")
        wait_for_code(station, 4)
        traffic.wait_for_tokens()
    assert traffic.history.excluded_devices == []
    logs = [path.read_text() for path in station.directory.rglob("device-*.log")]
    assert sum("staging the shards for k = 4" in log for log in logs) == 7


def test_lower_k_acknowledges_only_requests_that_its_cache_holds(launch_station, tiny_model):
    # At k = 1, one request may have 639 tokens.
    station = launch_station(
        *("--coordinators", 1, "--devices", 2, "-k", 2, "-f", 0),
        *("--coordinator-option", "board_failure_timeout_seconds=2"),
        *("--coordinator-option", "device_memory_bytes=201000000"),
    )
    [replica] = station.replicas
    fixed_request = make_request(prompt=[5] * 628, max_tokens=20)
    station.kill_nodes(station.devices[:1])
    wait_for_code(station, 1)
    reply = post_completion(replica, fixed_request)
    assert (reply.status, reply.body["error"]["code"]) == (400, "context_length_exceeded")
    reply = post_completion(replica, fixed_request | {"max_tokens": -1})
    assert reply.status == 200, reply.body
    expected = compute_reference_tokens(tiny_model, fixed_request)
    assert reply.body["choices"][0]["token_ids"] == expected[:11]

    # A batch's line waits for the configured k, unless it exceeds that limit too.
    client = openai.OpenAI(base_url=f"{replica.url}/v1", api_key=replica.api_key)
    bodies = [fixed_request, fixed_request | {"max_tokens": 10**6}, make_request(max_tokens=2)]
    lines = [json.dumps({"custom_id": index, "body": body}) for index, body in enumerate(bodies)]
    file = client.files.create(file=("lines.jsonl", "\n".join(lines).encode()), purpose="batch")
    batch_id = client.batches.create(
        input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
    ).id
    wait_until(lambda: client.batches.retrieve(batch_id).request_counts.completed, "a line ends")
    wait_until(lambda: client.batches.retrieve(batch_id).request_counts.failed, "a line fails")
    batch = client.batches.retrieve(batch_id)
    assert (batch.status, batch.request_counts.failed) == ("in_progress", 1)

    station.start_node(station.devices[0])
    wait_for_code(station, 2)
    assert post_completion(replica, fixed_request).body["choices"][0]["token_ids"] == expected
    wait_until(lambda: client.batches.retrieve(batch_id).status == "completed", "the batch ends")
    output = client.files.content(client.batches.retrieve(batch_id).output_file_id).text
    response = json.loads(output.splitlines()[0])["response"]
    assert response["body"]["choices"][0]["token_ids"] == expected


def test_glitched_devices_serve_on_probation_until_a_second_wrong_share(launch_station):
    station = launch_station(*SEVEN_DEVICES)
    for device in station.devices[:2]:
        exclude_liar(station, device)
        station.set_device_fault(device, "lie", {"mode": "none"})
    assert list_actions(station.fetch_statuses()[0], "probation") == []

    with run_checked_traffic(station) as traffic:
        traffic.apply_fault("kill", "device:6")
        status = wait_for_status(
            station,
            lambda status: (
                [device["state"] for device in status["devices"][:2]] == 2 * ["probation"]
            ),
            "both excluded devices are on probation",
        )
        traffic.apply_fault("kill", "device:5")
        traffic.wait_for_tokens()
        reasons = [(reason["code"], reason["node"]) for reason in status["health_reasons"]]
        assert ("device_probation", "device-0") in reasons
        assert [exclusion["is_on_probation"] for exclusion in status["exclusions"]] == [True, True]

        traffic.apply_fault("restart", "device:5")
        traffic.apply_fault("lie", "device:0", mode="off_by_one", seed=1)
        status = wait_for_status(
            station, lambda status: len(status["exclusions"]) == 3, "device 0 is excluded again"
        )
        traffic.wait_for_tokens()
    assert len({exclusion["evidence_file"] for exclusion in status["exclusions"]}) == 3
    assert len(list_actions(status, "probation")) == 2
