"""`codedlm model install`, `drain` and `resume` on running stations."""

import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from api_support import (
    LONG_REQUEST,
    call_api,
    collect_stream,
    compute_reference_tokens,
    make_request,
    post_completion,
)
from load_tool.processes import wait_until
from load_tool.station import get_binary_path
from maintenance_load import read_fingerprint, read_model_digest, run_checked_load

CHUNK_BYTES = 2 << 20


def run_codedlm(station, *arguments, exit_code=0):
    command = [get_binary_path(), *map(str, arguments), "--directory", station.directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == exit_code, result.stderr
    return result.stdout + result.stderr


def start_installation(replica, model):
    """Returns the path for the model's chunks, once `replica` expects them."""
    content = (model / "model.bin").read_bytes()
    index = json.loads(content[int.from_bytes(content[16:24], "little") :])
    path = f"/v1/maintenance/models/{read_model_digest(model)}"
    replica.fetch_json(path, "POST", index["config"])
    wait_for_copy_state(replica, "copying")
    return f"{path}/chunks"


def wait_for_copy_state(replica, expected_state):
    def find_copy():
        state = replica.fetch_json("/v1/maintenance")
        copy = state["coordinators"][state["coordinator_id"]]["copy"]
        return copy if copy and copy["state"] == expected_state else None

    return wait_until(find_copy, f"the copy is {expected_state}")


def upload_chunk(replica, path, content, offset):
    headers = {"Upload-Offset": str(offset), "Upload-Length": str(len(content))}
    return call_api(replica, "POST", path, content[offset : offset + CHUNK_BYTES], headers)


def restart_coordinators(station, nodes):
    station.kill_nodes(nodes)
    for node in nodes:
        station.start_node(node)
    wait_until(lambda: all(map(station.has_joined, nodes)), "the coordinators serve")


def check_answer(replica, model):
    answer = post_completion(replica, make_request()).body
    assert answer["system_fingerprint"] == read_fingerprint(model)
    assert answer["choices"][0]["token_ids"] == compute_reference_tokens(model, make_request())
    return answer


@pytest.mark.sanitized
def test_model_changes_under_load_without_any_error(launch_station, tiny_model, other_model):
    station = launch_station()
    with run_checked_load(station.replicas, [tiny_model, other_model, tiny_model]) as load:
        report = run_codedlm(station, "model", "install", other_model)
        assert f"{read_model_digest(other_model)}) with 3 of 3 coordinators" in report
        load.wait_for_answers(other_model)
        assert "Uploaded 0.0 of" in run_codedlm(station, "model", "install", tiny_model)
    assert station.fetch_excluded_devices() == []
    assert station.list_crashed_nodes() == []


def test_change_survives_restarts_and_former_answers_stay_readable(
    launch_station, tiny_model, small_model
):
    station = launch_station()
    replica = station.replicas[0]
    former_answer = check_answer(replica, tiny_model)
    content = (small_model / "model.bin").read_bytes()
    path = start_installation(replica, small_model)
    for offset in range(0, len(content) // 2, CHUNK_BYTES):
        assert upload_chunk(replica, path, content, offset).status == 200
    restart_coordinators(station, station.coordinators[:1])
    station.kill_nodes(station.coordinators[2:])

    report = run_codedlm(station, "model", "install", small_model)
    assert "2 of 3 coordinators" in report
    uploaded_mb, total_mb = map(float, re.search(r"Uploaded (\S+) of (\S+) MB", report).groups())
    assert 0.4 < uploaded_mb / total_mb < 0.7

    restart_coordinators(station, station.coordinators)
    for replica in station.replicas:
        check_answer(replica, small_model)
        stored = replica.fetch_json(f"/v1/requests/{former_answer['id']}")
        assert (stored["model"], stored["text"]) == ("tiny", former_answer["choices"][0]["text"])


def test_damaged_or_unsuitable_model_changes_nothing(
    launch_station, tiny_model, other_model, tmp_path
):
    station = launch_station()
    replica = station.replicas[0]
    content = bytearray((other_model / "model.bin").read_bytes())
    content[len(content) // 2] ^= 1
    (tmp_path / "model.bin").write_bytes(content)
    error = run_codedlm(station, "model", "install", tmp_path, exit_code=1)
    assert "does not match its digest" in error

    path = start_installation(replica, other_model)
    assert upload_chunk(replica, path, bytes(content), offset=64).status == 409
    assert call_api(replica, "POST", path, b"x").body["error"]["param"] == "upload-offset"
    assert upload_chunk(replica, path, bytes(content), offset=0).status == 200
    assert "does not match its digest" in wait_for_copy_state(replica, "failed")["error"]

    index = json.loads(content[int.from_bytes(content[16:24], "little") :])
    large_config = index["config"] | {"hidden_size": 65536, "feed_forward_total_size": 65536}
    reply = call_api(replica, "POST", "/v1/maintenance/models/" + "1" * 64, large_config)
    assert reply.status == 400 and "memory" in reply.body["error"]["message"]
    check_answer(replica, tiny_model)

    run_codedlm(station, "model", "install", other_model)
    check_answer(replica, other_model)


def test_coordinators_start_without_a_model(launch_station, tiny_model, other_model, tmp_path):
    model = Path(shutil.copytree(tiny_model, tmp_path / "model"))
    station = launch_station(model=model)
    config_path = Path(station.coordinators[2].entry["command"][-1])
    config_path.write_text(config_path.read_text().replace(str(model), str(tmp_path / "absent")))
    station.kill_nodes(station.coordinators[2:])
    station.replace_disk(station.coordinators[2], None)
    restart_coordinators(station, station.coordinators[2:])
    check_answer(station.replicas[2], tiny_model)

    station.kill_nodes(station.nodes)
    shutil.rmtree(model)
    for node in station.nodes:
        station.replace_disk(node, None)
        station.start_node(node)
    wait_until(
        lambda: sum("no model" in str(s["pause_reason"]) for s in station.fetch_statuses()) == 3,
        "all coordinators report that they have no model",
    )
    assert post_completion(station.replicas[0], make_request()).status == 503
    assert station.replicas[0].fetch_json("/v1/models")["data"] == []
    report = run_codedlm(station, "status", exit_code=3)
    assert "awaits a model" in report
    assert not re.search(r"device \d+ is down|devices must return", report)
    run_codedlm(station, "model", "install", other_model)
    check_answer(station.replicas[1], other_model)


def test_drained_station_holds_requests_beyond_the_refusal_timeout(launch_station, tiny_model):
    station = launch_station("--coordinator-option", "refusal_timeout_seconds=4")
    run_codedlm(station, "drain", "--station")
    station.kill_nodes(station.devices)
    body = make_request(stream=True)
    with station.replicas[1].send_request("POST", "/v1/completions", body) as response:
        assert response.readline() == b": paused: the station is drained for maintenance\n"
        time.sleep(6)
        for node in station.devices:
            station.start_node(node)
        wait_until(lambda: all(map(station.has_joined, station.devices)), "the devices are ready")
        run_codedlm(station, "resume")
        assert collect_stream(response).token_ids == compute_reference_tokens(tiny_model, body)


def test_drain_allows_only_safe_restarts(launch_station, tiny_model):
    station = launch_station()
    replica = station.replicas[1]

    def get_drain_error(*arguments):
        return run_codedlm(station, "drain", *arguments, "--timeout-seconds=0", exit_code=1)

    assert "the ids are 0 to 13" in get_drain_error("--device=14")
    with replica.send_request("POST", "/v1/completions", LONG_REQUEST) as response:
        assert "1 clients wait on it" in get_drain_error("--coordinator=1")
        replica.fetch_json(f"/v1/requests/{response.headers['X-Request-Id']}", "DELETE")
    check_answer(replica, tiny_model)  # The failed drain was undone.

    body = make_request(stream=True, max_tokens=200)
    with replica.send_request("POST", "/v1/completions", body) as response:
        assert "safe to restart coordinator 1" in run_codedlm(station, "drain", "--coordinator=1")
        assert call_api(replica, "GET", "/healthz").status == 503
        assert "coordinator 1 is drained" in get_drain_error("--coordinator=2")
        assert post_completion(replica, make_request()).status == 503
        station.kill_nodes(station.coordinators[1:2] + station.devices[:2])
        assert collect_stream(response).token_ids == compute_reference_tokens(tiny_model, body)

    def count_unavailable_nodes():
        status = station.replicas[0].fetch_json("/v1/status")
        return [node["state"] for node in status["coordinators"] + status["devices"]].count(
            "unavailable"
        )

    wait_until(lambda: count_unavailable_nodes() == 3, "three nodes are unavailable")
    assert "the store would lose its majority" in get_drain_error("--coordinator=2")
    assert "answers beside 2 liars need 12" in get_drain_error("--device=5")
    run_codedlm(station, "drain", "--device=0")
    station.start_node(station.devices[0])
    run_codedlm(station, "drain", "--device=5")


def kill_devices(station, devices):
    station.kill_nodes(devices)
    for node in devices:
        wait_until(
            lambda node=node: (
                station.replicas[0].fetch_json("/v1/status")["devices"][node.entry["id"]]["state"]
                == "unavailable"
            ),
            "the device is unavailable",
        )


def test_drain_considers_every_node_of_a_board(launch_station):
    station = launch_station("--boards", 5, "--devices", 5, "-f", 1)
    report = run_codedlm(station, "drain", "--device=1")
    assert "coordinator 1, device 1, which share a board" in report
    assert call_api(station.replicas[1], "GET", "/healthz").status == 503
    run_codedlm(station, "resume")

    def check_refusal(option, expected_text):
        error = run_codedlm(station, "drain", option, "--timeout-seconds=0", exit_code=1)
        assert expected_text in error

    kill_devices(station, station.devices[4:])
    check_refusal("--coordinator=1", "3 ready devices would remain")
    station.kill_nodes(station.coordinators[2:])
    wait_until(
        lambda: station.replicas[0].fetch_json("/v1/status")["margin"]["coordinators"] == 0,
        "coordinator 2 is unavailable",
    )
    check_refusal("--coordinator=2", "3 ready devices would remain")
    check_refusal("--device=1", "the store would lose its majority")


def test_drain_keeps_enough_witnesses_for_new_requests(launch_station):
    station = launch_station("--devices", 5, "-k", 1, "-f", 1)
    kill_devices(station, station.devices[4:])
    wait_until(
        lambda: (
            station.replicas[0].fetch_json("/v1/status")["devices"][4]["last_contact_seconds"] > 1
        ),
        "the device is out of contact",
    )
    error = run_codedlm(station, "drain", "--coordinator=1", "--timeout-seconds=0", exit_code=1)
    assert "5 devices must confirm a request, but 4 would" in error
