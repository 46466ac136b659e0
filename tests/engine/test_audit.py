"""Audits on real processes: receipts, and coordinators that miscompute."""

import json
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_support import (
    call_api,
    compute_reference_tokens,
    make_request,
    post_completion,
    stream_completion,
)
from audit_support import restart_coordinator, run_verify, start_miscomputing
from health_support import SMALL_STATION, run_client
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until
from station_checks import start_checked_station

FAULTY_ID = 0  # An idle station gives it the first request.
CHAT_REQUEST = {"messages": [{"role": "user", "content": "Wann säen?"}], "max_tokens": 70}


def wait_for_audit(replica, request_id):
    def fetch_audited_state():
        state = replica.fetch_json(f"/v1/requests/{request_id}")
        return state["audit"] != "pending" and state

    return wait_until(fetch_audited_state, f"request {request_id} is audited")


def list_quarantined_ids(replica):
    coordinators = replica.fetch_json("/v1/status")["coordinators"]
    return [coordinator["id"] for coordinator in coordinators if coordinator["is_quarantined"]]


@pytest.fixture(scope="module")
def receipt(shared_station):
    replica = shared_station.replicas[0]
    body = CHAT_REQUEST | {"logprobs": True, "stop": ["\n\n"], "temperature": 0.7}
    request_id = call_api(replica, "POST", "/v1/chat/completions", body).body["id"]
    assert wait_for_audit(replica, request_id)["audit"] == "passed"
    return shared_station.replicas[1].fetch_json(f"/v1/requests/{request_id}/receipt")


def test_every_kind_of_request_passes_its_audit(shared_station):
    replica = shared_station.replicas[0]
    calls = [
        ("/v1/completions", make_request(prompt=list(range(200)), logit_bias={"5": 3})),
        ("/v1/completions", {"prompt": "a", "max_tokens": 1}),
        ("/v1/chat/completions", CHAT_REQUEST | {"response_format": {"type": "json_object"}}),
        ("/v1/responses", {"input": "Hello", "max_output_tokens": 20}),
        ("/v1/messages", CHAT_REQUEST),
    ]
    ids = [call_api(replica, "POST", path, body).headers["X-Request-Id"] for path, body in calls]
    for request_id in ids:
        state = wait_for_audit(replica, request_id)
        assert (state["audit"], state["is_tokenization_audited"]) == ("passed", True)
    status = replica.fetch_json("/v1/status")
    assert (status["audits"]["failed"], list_quarantined_ids(replica)) == (0, [])


def test_receipt_is_verified_offline(shared_station, receipt, tiny_model, other_model, tmp_path):
    assert (receipt["user"], len(receipt["signatures"])) == ("admin", 2)
    assert "Wann säen?" in receipt["prompt"]
    ca_file = next(shared_station.directory.rglob("coordinator-ca.pem"))
    result = run_verify(receipt, tiny_model, tmp_path, "--ca-file", ca_file)
    assert (result.returncode, result.stderr) == (0, "")
    assert f"the same {len(receipt['token_ids'])} tokens" in result.stdout

    assert "but the given model is" in run_verify(receipt, other_model, tmp_path).stderr
    other_ca_file = next(shared_station.directory.rglob("device-ca.pem"))
    result = run_verify(receipt, tiny_model, tmp_path, "--ca-file", other_ca_file)
    assert (result.returncode, "another station" in result.stderr) == (1, True)
    options = ("--ca-file", ca_file, "--ca-file", other_ca_file)
    assert run_verify(receipt, tiny_model, tmp_path, *options).returncode == 0


def test_every_edit_of_a_receipt_is_rejected(receipt, tiny_model, tmp_path):
    edits = [{name: value + "0"} for name, value in receipt.items() if isinstance(value, str)]
    authority = ssl.PEM_cert_to_DER_cert(receipt["authority"])
    edits += [
        {"authority": ssl.DER_cert_to_PEM_cert(authority.replace(b"codedlm", b"another"))},
        {"token_ids": [receipt["token_ids"][0] ^ 1, *receipt["token_ids"][1:]]},
        {"token_ids": receipt["token_ids"][:-1]},
        {"request": receipt["request"] | {"temperature": 0}},
        {"request": receipt["request"] | {"prompt": [1]}},
        {"created": receipt["created"] + 1},
        {"signatures": receipt["signatures"][:1] * 2},
        {"signatures": []},
        {"note": "approved"},
    ]
    for edit in edits:
        result = run_verify(receipt | edit, tiny_model, tmp_path)
        assert (result.returncode, "is not verified" in result.stderr) == (1, True), edit
    text = '{"text": "Spray 50 L", ' + json.dumps(receipt).removeprefix("{")
    assert 'repeats the name "text"' in run_verify(text, tiny_model, tmp_path).stderr


def test_required_audit_precedes_the_tokens(shared_station, tiny_model):
    replica = shared_station.replicas[2]
    body = make_request(max_tokens=150, require_audit=True)
    stream = stream_completion(replica, body)
    assert replica.fetch_json(f"/v1/requests/{stream.request_id}")["audit"] == "passed"
    assert stream.token_ids == compute_reference_tokens(tiny_model, body)


@pytest.mark.parametrize("kind", ["always", "rare", "cache-blocks"])
def test_every_answer_that_a_coordinator_changes_is_flagged(launch_station, tiny_model, kind):
    station = launch_station(*SMALL_STATION)
    start_miscomputing(station, FAULTY_ID, kind)
    station.set_device_fault(station.devices[0], "lie", {"mode": "off_by_one", "probability": 0.01})
    replica = station.replicas[1]
    failure_count = 0
    # A fault beside helpers or shared blocks is attributed only when it recurs.
    for batch_index in range(10):
        bodies = [
            make_request(prompt=[seed] * 70 + [1, 2], seed=seed, max_tokens=200)
            for seed in range(9 * batch_index, 9 * batch_index + 9)
        ]
        with ThreadPoolExecutor(len(bodies)) as pool:
            replies = list(pool.map(lambda body: post_completion(replica, body).body, bodies))
        if batch_index == 0:
            restart_coordinator(station, 2)
        for reply, expected in zip(
            replies, compute_reference_answers(tiny_model, bodies), strict=True
        ):
            state = wait_for_audit(replica, reply["id"])
            assert state["token_ids"] == reply["choices"][0]["token_ids"]
            while state["token_ids"] != expected:
                assert (state["audit"], state["error"]["code"]) == ("failed", "audit_failed")
                failure_count += 1
                state = wait_for_audit(replica, state["correction"])
            assert state["audit"] == "passed"
        if failure_count > 0 and list_quarantined_ids(replica):
            break
    assert failure_count > 0
    assert list_quarantined_ids(replica) == [FAULTY_ID]
    status = replica.fetch_json("/v1/status")
    assert status["audits"]["failed"] == failure_count
    assert "coordinator_quarantined" in [reason["code"] for reason in status["health_reasons"]]
    assert set(station.fetch_excluded_devices()) <= {0}

    assert run_client(station, "board", "release", "--coordinator", str(FAULTY_ID)).returncode == 0
    wait_until(lambda: list_quarantined_ids(replica) == [], "the quarantine has ended")


def test_station_with_a_quarantine_starts_again(tiny_model, tmp_path):
    with start_checked_station(tiny_model, tmp_path, SMALL_STATION) as station:
        start_miscomputing(station, FAULTY_ID, "always")
        replica = station.replicas[1]
        for seed in range(20):
            reply = post_completion(replica, make_request(prompt=[seed, 1], max_tokens=20)).body
            wait_for_audit(replica, reply["id"])
            if list_quarantined_ids(replica):
                break
    with start_checked_station(tiny_model, tmp_path, SMALL_STATION) as station:
        assert list_quarantined_ids(station.replicas[1]) == [FAULTY_ID]


def test_manual_replacement_revokes_the_blocks_of_the_former_host(launch_station, tiny_model):
    station = launch_station(*SMALL_STATION, "--coordinator-option", 'audit="off"')
    replica, node = station.replicas[1], station.coordinators[FAULTY_ID]
    production_command = node.entry["command"]
    start_miscomputing(station, FAULTY_ID, "always")
    body = make_request(prompt=[7] * 40, max_tokens=20)
    expected = compute_reference_tokens(tiny_model, body)
    # The tail of a finished request goes to every coordinator.
    wait_until(
        lambda: post_completion(replica, body).body["choices"][0]["token_ids"] != expected,
        "the faulty host has miscomputed an answer",
    )

    station.kill_nodes([node], with_store_members=True)
    station.enroll_replacement(node)
    station.replace_disk(node, None)
    node.entry["command"] = production_command
    station.start_node(node)
    wait_until(lambda: replica.fetch_json("/v1/boards")["admissions"], "the new host is recorded")
    with ThreadPoolExecutor(3) as pool:
        replies = list(pool.map(lambda _: post_completion(replica, body).body, range(3)))
    assert [reply["choices"][0]["token_ids"] for reply in replies] == [expected] * 3
