"""No coordinator decodes an answer with the tokenizer of another model."""

import re
from pathlib import Path

from api_support import call_api, make_request, post_completion

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command


def restart_with_model(station, nodes, model_directory):
    station.kill_nodes(nodes)
    for node in nodes:
        config_path = Path(node.entry["command"][-1])
        line = f'model_directory = "{model_directory}"'
        config_path.write_text(re.sub(r"(?m)^model_directory = .*", line, config_path.read_text()))
        station.start_node(node)


def read_stored_answer(replica, request_id):
    """Returns the status and error code of each way to read the answer."""
    replies = [
        call_api(replica, "GET", f"/v1/requests/{request_id}"),
        call_api(replica, "GET", f"/v1/requests/{request_id}/stream"),
        post_completion(replica, make_request(), {"Idempotency-Key": "first"}),
    ]
    return {(reply.status, reply.body["error"]["code"]) for reply in replies}


def test_answer_of_another_model_is_an_explicit_error(launch_station, tmp_path):
    other_model = tmp_path / "other"
    arguments = ["model", "generate", "--preset=tiny", "--seed=2", "--output", other_model]
    run_command(get_binary_path(), *arguments)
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
        assert read_stored_answer(replica, answer["id"]) == {(410, "model_changed")}
    assert post_completion(station.replicas[2], make_request()).status == 200
