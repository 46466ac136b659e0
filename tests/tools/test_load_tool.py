"""Tests of the load tool itself, above all that each of its checks can fail."""

import json
import threading
from collections import Counter
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from load_tool.api_client import ApiClient
from load_tool.checker import compute_reference_answers, find_violations
from load_tool.errors import LoadToolError
from load_tool.generators import SHARING_MODES, generate_long_workload, generate_peak_workload
from load_tool.history import ClientHistory, Event, RunHistory, load_history, save_history
from load_tool.progress import Progress
from load_tool.report import summarize_history
from load_tool.session import Session
from load_tool.soak import find_bound_violations
from load_tool.users import format_shared_prefixes_option
from load_tool.workload import Prefix, generate_tokens, parse_workload, read_json_file
from station_checks import run_checked_workload

REQUEST = {"id": "r0", "prompt_tokens": 4, "max_tokens": 9}


def test_prompt_tokens_are_splitmix64_outputs():
    assert generate_tokens(0, 2, 2**64) == [0xE220A8397B1DCDAF, 0x6E789E6AA1B965F4]


def test_workload_file_may_have_bom_crlf_nulls_and_unknown_expect_keys(tmp_path):
    document = {"requests": [REQUEST | {"follows": None}], "expect": {"p99_s": 1}}
    path = tmp_path / "workload.json"
    path.write_text(json.dumps(document, indent=1), encoding="utf-8-sig", newline="\r\n")
    workload = parse_workload(read_json_file(path))
    assert (workload.expected_output_tokens, workload.ignored_expect_keys) == (9, ["p99_s"])


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"requests": []}, "requests is empty"),
        ({"requests": [REQUEST, REQUEST]}, "defined twice"),
        ({"requests": [REQUEST | {"follows": "r9"}]}, "depends on 'r9'"),
        ({"requests": [REQUEST | {"prefix": "p9"}]}, "prefix 'p9'"),
        ({"requests": [REQUEST | {"client": "fast"}]}, "client 'fast'"),
        ({"requests": [REQUEST | {"max_tokens": "9"}]}, r"requests\[0\].max_tokens is '9'"),
        ({"requests": [REQUEST | {"max_tokens": True}]}, "max_tokens is True"),
        ({"expect": {"excluded_devices": 1}}, "excluded_devices is 1"),
        ({"expect": {"excluded_devices": [1, "9"]}}, r"excluded_devices\[1\] is '9'"),
        ({"faults": [{"action": "reboot", "target": "device:1"}]}, "action 'reboot'"),
        ({"faults": [{"action": "kill"}]}, "needs a target"),
        ({"faults": [{"action": "kill", "target": "device:leader"}]}, "is not a target"),
        ({"faults": [{"action": "heal", "params": {"delay": 1}}]}, "key 'delay'"),
        ({"faults": [{"action": "lie", "target": "device:1"}]}, "mode None"),
        (
            {"faults": [{"action": "throttle", "target": "leader", "params": {"stall_max_ms": 1}}]},
            "only on devices",
        ),
        (
            {"faults": [{"action": "throttle", "target": "leader", "params": {"cpu_fraction": 0}}]},
            "cpu_fraction is 0",
        ),
    ],
)
def test_invalid_workload_is_rejected(overrides, message):
    with pytest.raises(LoadToolError, match=message):
        parse_workload({"requests": [REQUEST]} | overrides)


def test_workload_file_with_nan_is_rejected(tmp_path):
    path = tmp_path / "workload.json"
    path.write_text('{"requests": [{"temperature": NaN}]}')
    with pytest.raises(LoadToolError, match="NaN is not a JSON number"):
        read_json_file(path)


@pytest.mark.parametrize("seed", range(5))
def test_peak_workload_follows_its_definition(seed):
    workload = parse_workload(generate_peak_workload(seed, "13b"))
    assert (len(workload.requests), workload.max_outstanding_requests) == (100, 25)
    assert workload.expected_output_tokens == 40_000
    assert sum(request.follows is not None for request in workload.requests) == 25
    assert all(256 <= prefix.tokens <= 1024 for prefix in workload.prefixes.values())
    actions = Counter(fault.action for fault in workload.faults)
    assert actions == {"lie": 2, "throttle": 1, "kill": 1, "restart": 1}
    without_faults = parse_workload(generate_peak_workload(seed, "13b", has_faults=False))
    assert (without_faults.requests, without_faults.faults) == (workload.requests, [])


def test_peak_has_a_user_per_conversation_and_the_same_lengths_in_every_sharing_mode():
    listed, unlisted, one_user = (
        parse_workload(generate_peak_workload(3, "13b", sharing=mode)) for mode in SHARING_MODES
    )
    user_by_id = {request.id: request.user for request in listed.requests}
    assert len(set(user_by_id.values())) == 75
    assert all(r.user == user_by_id[r.follows] for r in listed.requests if r.follows)
    assert unlisted.requests == listed.requests
    assert one_user.requests == [replace(request, user=None) for request in listed.requests]
    unshared = {name: replace(p, is_shared=False) for name, p in listed.prefixes.items()}
    assert listed.prefixes != unshared == unlisted.prefixes == one_user.prefixes


def test_users_share_only_a_listed_prefix(launch_station):
    prefixes = {"listed": {"seed": 1, "tokens": 128, "is_shared": True}}
    option = format_shared_prefixes_option([Prefix(**prefixes["listed"])])
    station = launch_station("--coordinator-option", option)
    prefixes["private"] = {"seed": 2, "tokens": 128}
    requests = [
        {"id": f"{user}-{name}", "user": user, "prefix": name, "prompt_tokens": 1, "max_tokens": 1}
        for name in prefixes
        for user in ("a", "b")
    ]
    document = {"prefixes": prefixes, "requests": requests}
    document["expect"] = {"max_outstanding_requests": 1}

    history = run_checked_workload(station, document)

    assert [client.cached_token_count for client in history.clients] == [0, 128, 0, 0]
    prefixes["private"]["is_shared"] = True
    with pytest.raises(LoadToolError, match="'private' is not in the station's shared_prefixes"):
        run_checked_workload(station, document)


def test_long_workload_has_distinct_prompts():
    workload = parse_workload(generate_long_workload(1, "small"))
    assert len({request.prompt_seed for request in workload.requests if not request.follows}) == 25


@pytest.fixture
def correct_history(tiny_model):
    body = {"prompt": [1, 2, 3], "max_tokens": 4, "seed": 1, "ignore_eos": True}
    client = ClientHistory("r0", "normal", body, request_id="a", outcome="completed")
    [client.token_ids] = compute_reference_answers(tiny_model, [body])
    client.token_times_s = [1, 2, 3, 7]
    return RunHistory("test", 8, [client], [Event(2.5, "kill")], liars=[3], excluded_devices=[3])


def test_saved_correct_history_has_no_violation(correct_history, tiny_model, tmp_path):
    save_history(correct_history, tmp_path / "history.json")
    assert load_history(tmp_path / "history.json") == correct_history
    assert find_violations(correct_history, tiny_model) == []


@pytest.mark.parametrize(
    ("alter_history", "message"),
    [
        (lambda history: history.clients[0].token_ids.insert(2, 600), "token 2 is 600"),
        (lambda history: history.clients[0].token_ids.pop(), "completed with 3 of 4"),
        (lambda history: setattr(history.clients[0], "outcome", "unfinished"), "no answer"),
        (lambda history: history.excluded_devices.append(4), "honest device 4"),
        (lambda history: history.crashed_nodes.append("device:4"), "device:4 ended"),
        (lambda history: setattr(history, "expected_excluded_devices", [5]), "5 was not excluded"),
        (
            lambda history: history.clients.append(
                ClientHistory("r0", "normal", {}, request_id="b", outcome="refused")
            ),
            "gave a and b",
        ),
    ],
)
def test_checker_reports_violation(correct_history, tiny_model, alter_history, message):
    alter_history(correct_history)
    assert message in find_violations(correct_history, tiny_model)[0]


def test_summary_counts_a_refusal_as_a_failure(correct_history):
    correct_history.clients.append(ClientHistory("r1", "normal", {}, outcome="refused"))
    summary = summarize_history(correct_history)
    assert summary["completion_s"] == {"p50": 7, "p99": None, "max": None}
    intervals = [(entry["tokens_per_s"], entry["gap_s"]["max"]) for entry in summary["intervals"]]
    assert intervals == [(2 / 2.5, 1), (2 / 5.5, 4)]


def test_soak_reports_growth_and_exceeded_limits():
    megabytes = {
        ("memory", "coordinator:0"): [200, 200, 200],
        ("memory", "etcd:0"): [100, 150, 150],
        ("memory", "device:0"): [20, 40, 60],
        ("memory", "device:1"): [20, 40, 42],
        ("disk", "coordinator:0"): [128, 192, 192],
    }
    peaks = {key: [size * 10**6 for size in sizes] for key, sizes in megabytes.items()}
    assert list(find_bound_violations(peaks)) == [
        "coordinator:0: memory reached 350,000,000 bytes, above the limit of 340,000,000",
        "device:0: memory grew from 40,000,000 to 60,000,000 bytes",
    ]


def format_event(event_id, token, finish_reason=None):
    chunk = {"choices": [{"token_ids": [token], "finish_reason": finish_reason}]}
    return f"id: {event_id}\ndata: {json.dumps(chunk)}\n\n"


def run_session_against_responses(responses):
    """Serves each (status, body) once. Returns the history and each request's Last-Event-ID."""
    last_event_ids = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body = responses[len(last_event_ids)]
            last_event_ids.append(self.headers["Last-Event-ID"])
            self.send_response(status)
            self.send_header("X-Request-Id", "a")
            self.end_headers()
            self.wfile.write(body.encode())

        do_POST = do_GET  # noqa: N815

    history = ClientHistory("r0", "normal", {"max_tokens": 2})
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        replica = ApiClient(f"http://127.0.0.1:{server.server_port}", "key")
        Session(history, [replica], 0, "key", Progress(2), read_timeout_s=60).run_to_completion()
        server.shutdown()
    return history, last_event_ids


def test_session_resumes_after_the_last_complete_event():
    last_event = format_event(2, 8, "length")
    history, last_event_ids = run_session_against_responses(
        [
            (503, ""),
            (200, format_event(1, 7) + last_event[:-1]),
            (200, last_event + "data: [DONE]\n\n"),
        ]
    )
    assert (history.outcome, history.token_ids) == ("completed", [7, 8])
    assert last_event_ids == [None, None, "1"]


@pytest.mark.parametrize(
    ("second_response", "expected_outcome"),
    [
        ((200, format_event(1, 7)), "invalid"),  # A repeated token.
        ((200, "data: [DONE]\n\n"), "invalid"),  # No finish_reason.
        ((404, "unknown request"), "invalid"),  # An acknowledged request was lost.
        ((200, 'data: {"error": {"message": "no quorum"}}\n\n'), "refused"),
    ],
)
def test_session_classifies_the_end_of_a_stream(second_response, expected_outcome):
    history, _ = run_session_against_responses([(200, format_event(1, 7)), second_response])
    assert history.outcome == expected_outcome
