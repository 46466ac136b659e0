"""No coordinator decodes an answer with the tokenizer of another model."""

import re
import shutil
from pathlib import Path

from api_support import (
    call_api,
    compute_reference_tokens,
    make_request,
    post_completion,
    start_proxy,
)
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command


def restart_with_model(station, nodes, model_directory):
    station.kill_nodes(nodes)
    for node in nodes:
        block_text_bundles(node)
        config_path = Path(node.entry["command"][-1])
        line = f'model_directory = "{model_directory}"'
        config_path.write_text(re.sub(r"(?m)^model_directory = .*", line, config_path.read_text()))
        station.start_node(node)


def block_text_bundles(node):
    """The coordinator then has no text bundle on its disk, and cannot store one."""
    directory = node.data_directory / "models/text"
    shutil.rmtree(directory, ignore_errors=True)
    directory.parent.mkdir(exist_ok=True)
    directory.touch()


def read_stored_answer(replica, request_id):
    """Returns the status and error code of each way to read the answer."""
    replies = [
        call_api(replica, "GET", f"/v1/requests/{request_id}"),
        call_api(replica, "GET", f"/v1/requests/{request_id}/stream"),
        post_completion(replica, make_request(), {"Idempotency-Key": "first"}),
    ]
    return {(reply.status, reply.body["error"]["code"]) for reply in replies}


def wait_for_errors(replica, request_id, expected_errors):
    wait_until(
        lambda: read_stored_answer(replica, request_id) == expected_errors,
        f"the errors are {expected_errors}",
    )


def test_answer_of_another_model_is_an_explicit_error(launch_station, other_model):
    station = launch_station()
    answer = post_completion(station.replicas[0], make_request(), {"Idempotency-Key": "first"}).body

    def count_other_model_reports():
        reports = [status["coordinators"][2] for status in station.fetch_statuses()]
        return sum(report["state"] == "other_model" for report in reports)

    restart_with_model(station, station.coordinators[2:], other_model)
    replica = station.replicas[2]
    wait_until(lambda: count_other_model_reports() == 3, "all report coordinator 2's model")
    wait_until(lambda: call_api(replica, "GET", "/v1/keys").status == 200, "it has the store")
    for reply in call_api(replica, "GET", "/healthz"), post_completion(replica, make_request()):
        assert reply.status == 503
        assert f"serves model {answer['system_fingerprint']}" in reply.body["error"]["message"]
    assert read_stored_answer(replica, answer["id"]) == {(503, "unavailable")}
    stored = call_api(station.replicas[1], "GET", f"/v1/requests/{answer['id']}").body
    assert stored["text"] == answer["choices"][0]["text"]

    restart_with_model(station, station.coordinators[:2], other_model)
    wait_until(lambda: all(map(station.has_joined, station.coordinators)), "the new model serves")
    for replica in station.replicas:
        wait_for_errors(replica, answer["id"], {(410, "model_changed")})
        stored = call_api(replica, "GET", f"/v1/requests/{answer['id']}")
        assert stored.headers["x-should-retry"] == "false"
    assert post_completion(station.replicas[2], make_request()).status == 200

    station.kill_nodes(station.coordinators[:1])  # It may return with the former model.
    wait_for_errors(station.replicas[2], answer["id"], {(503, "unavailable")})


def test_stream_continues_after_no_coordinator_had_its_model_ready(launch_station, other_model):
    station = launch_station("--no-restart")
    replica = station.replicas[0]
    run_command(
        get_binary_path(), "model", "install", other_model, "--directory", station.directory
    )
    answer = post_completion(replica, make_request(), {"Idempotency-Key": "first"}).body
    messages = [{"role": "user", "content": "When to sow?"}]
    body = make_request(prompt=None, messages=messages, max_tokens=400)
    with start_proxy(replica) as client:
        stream = client.chat.completions.create(
            model="any", messages=messages, stream=True, extra_body=body
        )
        chunks = [next(stream)]
        station.kill_nodes(station.coordinators)
        # Each coordinator starts with the former model, and cannot finish preparing the new one.
        for node in station.coordinators:
            (node.data_directory / "models").rename(node.data_directory / "saved-models")
            station.start_node(node)
        wait_until(lambda: len(station.fetch_statuses()) == 3, "the coordinators listen")
        for replica in station.replicas:
            wait_until(lambda r=replica: call_api(r, "GET", "/v1/keys").status == 200, "the store")
            assert read_stored_answer(replica, answer["id"]) == {(503, "unavailable")}
            for path in "/v1/models", f"/v1/models/{answer['model']}":
                assert call_api(replica, "GET", path).status == 503

        node = station.coordinators[0]
        station.kill_nodes([node])
        shutil.rmtree(node.data_directory / "models", ignore_errors=True)
        (node.data_directory / "saved-models").rename(node.data_directory / "models")
        station.start_node(node)
        chunks += stream
    token_ids = [token for chunk in chunks for token in chunk.choices[0].token_ids]
    assert token_ids == compute_reference_tokens(other_model, body)
