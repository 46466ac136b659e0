"""Installed models, and the answers of former ones, survive changes of disks and directories."""

import re
import shutil
import subprocess
from pathlib import Path

from test_maintenance import (
    CHUNK_BYTES,
    check_answer,
    restart_coordinators,
    run_codedlm,
    start_installation,
    upload_chunk,
    wait_for_copy_state,
)

from api_support import call_api, make_request, post_completion
from load_tool.processes import wait_until
from load_tool.station import get_binary_path
from maintenance_load import read_model_digest

SMALL_CODE = ("--devices", 5, "-k", 2, "-f", 1)


def wait_for_stored_answer(replica, answer):
    def fetch_stored_answer():
        reply = call_api(replica, "GET", f"/v1/requests/{answer['id']}")
        assert reply.status in (200, 503), reply.body
        return reply.body if reply.status == 200 else None

    stored = wait_until(fetch_stored_answer, "the coordinator decodes the answer")
    assert stored["text"] == answer["choices"][0]["text"]


def copy_model(model, tmp_path):
    return Path(shutil.copytree(model, tmp_path / "model_directory"))


def replace_model_file(model_directory, model):
    Path(shutil.copy(model / "model.bin", model_directory / "new")).replace(
        model_directory / "model.bin"
    )


def test_former_answers_survive_the_replacement_of_every_disk(
    launch_station, tiny_model, other_model
):
    station = launch_station(*SMALL_CODE)
    run_codedlm(station, "model", "install", other_model)
    answer = check_answer(station.replicas[0], other_model)
    run_codedlm(station, "model", "install", tiny_model)
    for node in station.coordinators:
        run_codedlm(station, "drain", "--coordinator", node.id)
        station.kill_nodes([node])
        station.replace_disk(node, None)
        station.start_node(node)
        wait_until(lambda node=node: station.has_joined(node), "the coordinator serves")
    for replica in station.replicas:
        wait_for_stored_answer(replica, answer)


def test_drain_waits_for_a_second_copy_of_a_former_text_bundle(
    launch_station, tiny_model, other_model, tmp_path
):
    model_directory = copy_model(tiny_model, tmp_path)
    station = launch_station(*SMALL_CODE, model=model_directory)
    answer = check_answer(station.replicas[0], tiny_model)
    run_codedlm(station, "model", "install", other_model)
    shutil.rmtree(model_directory)
    blocked_paths = []
    for node in station.coordinators[1:]:
        station.kill_nodes([node])
        blocked_paths.append(node.data_directory / "models/text" / read_model_digest(tiny_model))
        shutil.rmtree(blocked_paths[-1])
        blocked_paths[-1].touch()
        station.start_node(node)
        wait_until(lambda node=node: station.has_joined(node), "the coordinator serves")
    wait_until(
        lambda: (
            "only coordinator 0 can decode"
            in run_codedlm(station, "drain", "--coordinator=0", "--timeout-seconds=0", exit_code=1)
        ),
        "the drain names the only copy",
    )
    blocked_paths[0].unlink()
    run_codedlm(station, "drain", "--coordinator=0")
    station.kill_nodes(station.coordinators[:1])
    wait_for_stored_answer(station.replicas[1], answer)


def test_model_directory_may_be_overwritten_or_deleted(
    launch_station, tiny_model, other_model, tmp_path
):
    model_directory = copy_model(tiny_model, tmp_path)
    station = launch_station(*SMALL_CODE, model=model_directory)
    answer = check_answer(station.replicas[0], tiny_model)
    replace_model_file(model_directory, other_model)
    assert "Uploaded 0.0 of" in run_codedlm(station, "model", "install", model_directory)

    shutil.rmtree(model_directory)
    restart_coordinators(station, station.coordinators)
    for replica in station.replicas:
        wait_for_stored_answer(replica, answer)
    check_answer(station.replicas[0], other_model)


def test_first_model_can_be_installed_again_after_its_deletion(
    launch_station, tiny_model, other_model, tmp_path
):
    model_directory = copy_model(tiny_model, tmp_path)
    station = launch_station(*SMALL_CODE, model=model_directory)
    run_codedlm(station, "model", "install", other_model)
    shutil.rmtree(model_directory)
    run_codedlm(station, "model", "install", tiny_model)
    check_answer(station.replicas[0], tiny_model)


def test_installed_model_does_not_depend_on_model_directory(
    launch_station, tiny_model, other_model, tmp_path
):
    model_directory = copy_model(tiny_model, tmp_path)
    station = launch_station(*SMALL_CODE, model=model_directory)
    assert "Uploaded 0.0 of" in run_codedlm(station, "model", "install", tiny_model)
    replace_model_file(model_directory, other_model)
    restart_coordinators(station, station.coordinators)
    for replica in station.replicas:
        check_answer(replica, tiny_model)


def test_repeated_request_gets_its_answer_although_the_new_model_rejects_its_body(
    launch_station, tiny_model, small_model
):
    station = launch_station(*SMALL_CODE, model=small_model)
    replica = station.replicas[0]
    body = make_request(max_tokens=4, logit_bias={"1000": -100})
    answer = post_completion(replica, body, {"Idempotency-Key": "first"}).body
    run_codedlm(station, "model", "install", tiny_model)
    repeated = post_completion(replica, body, {"Idempotency-Key": "first"})
    assert (repeated.status, repeated.body.get("choices")) == (200, answer["choices"])
    assert post_completion(replica, body, {"Idempotency-Key": "second"}).status == 400
    assert post_completion(replica, body | {"seed": 8}, {"Idempotency-Key": "first"}).status == 400


def test_failed_installation_does_not_continue_by_itself(launch_station, tiny_model, other_model):
    station = launch_station(*SMALL_CODE)
    replica = station.replicas[0]
    blocked_path = station.coordinators[2].data_directory / "models/partial"
    blocked_path.parent.mkdir(exist_ok=True)
    blocked_path.touch()
    content = (other_model / "model.bin").read_bytes()
    path = start_installation(replica, other_model)
    for offset in range(0, len(content), CHUNK_BYTES):
        assert upload_chunk(replica, path, content, offset).status == 200
    error = run_codedlm(station, "model", "install", other_model, exit_code=1)
    assert "coordinator 2 cannot use the model" in error

    station.kill_nodes(station.coordinators[2:])
    for other_replica in station.replicas[:2]:
        wait_for_copy_state(other_replica, "ready")
    wait_until(
        lambda: replica.fetch_json("/v1/status")["coordinators"][2]["state"] == "unavailable",
        "coordinator 2 is unavailable",
    )
    station.start_node(station.coordinators[2])
    wait_until(lambda: station.has_joined(station.coordinators[2]), "the coordinator serves")
    wait_for_stored_answer(station.replicas[2], check_answer(replica, tiny_model))
    assert replica.fetch_json("/v1/maintenance")["model_digest"] is None

    blocked_path.unlink()
    run_codedlm(station, "model", "install", other_model)
    check_answer(replica, other_model)


def test_upload_continues_the_longest_copy_across_a_restart(launch_station, small_model):
    station = launch_station(*SMALL_CODE, "--link-mbit-per-s", 100)
    receiver = station.replicas[1]
    content = (small_model / "model.bin").read_bytes()
    path = start_installation(receiver, small_model)
    for offset in range(0, 10 * CHUNK_BYTES, CHUNK_BYTES):
        assert upload_chunk(receiver, path, content, offset).status == 200

    def count_copied_bytes():
        copies = [entry["copy"] for entry in receiver.fetch_json("/v1/maintenance")["coordinators"]]
        return max(copy["copied_bytes"] for copy in copies if copy)

    command = [get_binary_path(), "model", "install", small_model, "--directory", station.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as installation:
        wait_until(lambda: count_copied_bytes() > 12 * CHUNK_BYTES, "the upload continues")
        station.kill_nodes(station.coordinators[1:2])
        station.start_node(station.coordinators[1])
        report = installation.communicate()[0]
    uploaded_mb = float(re.search(r"Uploaded (\S+) of", report)[1])
    assert uploaded_mb <= (len(content) - 10 * CHUNK_BYTES + (8 << 20)) / 1e6 + 0.1
