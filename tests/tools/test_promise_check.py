"""The checker must accept a correct record, reject a doctored one, and pass a real station."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

from promise_check.api_client import StationAddress
from promise_check.check_input import CheckInput
from promise_check.checks import find_violations
from promise_check.faults import (
    DeviceFaultInterval,
    InjectedFaults,
    Isolation,
    Liar,
    Outage,
    Slowdown,
    read_faults,
)
from promise_check.history import build_histories
from promise_check.oracles import verify_evidence_files
from promise_check.record import END_OF_STREAM, Exchange, Record, StreamEvent
from promise_check.recorder import Timeouts, record_station
from promise_check.report import load_check_input
from promise_check.traffic import TrafficOptions

BINARY_PATH = Path(
    os.environ.get("CODEDLM_BINARY", Path(__file__).parents[2] / "build/bin/codedlm")
)
URLS = ["http://first", "http://second"]
BODY = {"prompt": [1], "max_tokens": 4, "seed": 5, "stream": True}


def create_event(time_s, event_id, token_id, text, finish_reason=None):
    choice = {"token_ids": [token_id], "text": text, "finish_reason": finish_reason}
    return StreamEvent(time_s, event_id, {"choices": [choice], "seed": 5})


def create_exchange(operation, start_time_s, end_time_s, url=URLS[0], **fields):
    fields = {"key": "key", "status_code": 200, "request_id": "id"} | fields
    return Exchange(operation, url, start_time_s=start_time_s, end_time_s=end_time_s, **fields)


def create_audit(url):
    body = {"state": "completed", "finish_reason": "length", "error": None, "seed": 5}
    body |= {"token_ids": [10, 11, 12, 13], "text": "abcd"}
    return create_exchange("audit", 60, 61, url, response_body=body)


def create_status(time_s, health):
    body = {
        "health": health,
        "coordinators": [{"id": 0, "state": "ready", "memory_damage": {"job": 0, "open_block": 1}}],
        "devices": [
            {"id": 0, "generation": 0, "state": "ready"},
            {"id": 1, "generation": 0, "state": "excluded"},
        ],
        "exclusions": [{"device": 1, "generation": 0, "evidence_file": "file"}],
    }
    return create_exchange("status", time_s, time_s, key="", response_body=body)


class Sample:
    """A correct record: two tokens, a resumption that pauses in an outage, and two more tokens."""

    def __init__(self):
        events = [create_event(1, 1, 10, "a"), create_event(2, 2, 11, "b")]
        self.submit = create_exchange("submit", 0, 2, request_body=BODY, events=events)
        self.resume = create_exchange("resume", 9, 52, URLS[1], last_event_id=2)
        self.resume.comments = [(14, "paused: too few devices")]
        self.resume.events = [
            create_event(51, 3, 12, "c"),
            create_event(52, 4, 13, "d", "length"),
            StreamEvent(52, 4, END_OF_STREAM),
        ]
        self.audits = [create_audit(url) for url in URLS]
        self.statuses = [create_status(30, "paused"), create_status(70, "degraded")]
        self.extra_exchanges = []
        self.answer = [10, 11, 12, 13]
        self.replayed_answers = {"key": [10, 11, 12, 13]}
        self.evidence = {"file": (1, 0)}
        self.faults = InjectedFaults(
            [Liar(1)],
            [Outage(10, 50)],
            [DeviceFaultInterval(0, 8, 2)],
            damaged_coordinators=[0],
            isolations=[Isolation(0, 1, 8)],
        )

    def find_violations(self):
        exchanges = [self.submit, self.resume, *self.extra_exchanges, *self.audits, *self.statuses]
        record = Record(URLS, exchanges)
        answers = {"key": self.answer, "other": self.answer}
        return find_violations(
            CheckInput(
                record,
                build_histories(record),
                self.faults,
                answers,
                self.evidence,
                self.replayed_answers,
            )
        )

    def update_audits(self, **fields):
        for audit in self.audits:
            audit.response_body.update(fields)

    def add_exchange(self, operation, **fields):
        self.extra_exchanges.append(create_exchange(operation, 55, 56, **fields))

    def add_other_request(self, start_time_s, **fields):
        self.extra_exchanges.append(
            create_exchange(
                "submit", start_time_s, start_time_s + 1, key="other", request_body=BODY, **fields
            )
        )

    def update_faults(self, **fields):
        self.faults = replace(self.faults, **fields)


def test_correct_record_passes():
    assert Sample().find_violations() == {}


def test_explicit_refusal_passes_only_in_an_outage():
    sample = Sample()
    error = {"message": "too few devices"}
    sample.resume.events = [StreamEvent(52, None, {"error": error})]
    sample.update_audits(
        state="refused", error=error, finish_reason=None, token_ids=[10, 11], text="ab"
    )
    assert sample.find_violations() == {}
    sample.update_faults(outages=[])
    assert list(sample.find_violations()) == ["P4"]


@pytest.mark.parametrize(
    ("resume_time_s", "comment", "max_token_gap_s", "is_allowed"),
    [
        (13, "queued", 0.5, True),
        (13, "queued", 0.3, False),
        (13, "running", 0.5, False),
        (11, "queued", 0.5, False),
    ],
)
def test_only_an_unread_request_may_wait_in_the_queue_and_only_briefly(
    resume_time_s, comment, max_token_gap_s, is_allowed
):
    sample = Sample()
    sample.resume.start_time_s = resume_time_s
    sample.resume.comments = [(51, comment)]
    interval = DeviceFaultInterval(50, 53, max_token_gap_s)
    sample.update_faults(outages=[], device_fault_intervals=[interval])
    assert list(sample.find_violations()) == ([] if is_allowed else ["P6"])


@pytest.mark.parametrize("is_on_probation", [True, False])
def test_next_generation_may_be_idle_only_on_probation(is_on_probation):
    sample = Sample()
    status = sample.statuses[1].response_body
    status["devices"][1]["generation"] = 1
    status["exclusions"][0]["is_on_probation"] = is_on_probation
    assert list(sample.find_violations()) == ([] if is_on_probation else ["P5"])


# The promise, a part of the expected message, and the change to a correct record.
ALTERATIONS = [
    ("P1", "token 12 at index 2; expected 99", lambda s: setattr(s, "answer", [10, 11, 99, 13])),
    ("P1", "expected the end of the answer", lambda s: s.answer.pop()),
    ("P1", "has seed 6", lambda s: s.update_audits(seed=6)),
    ("P2", "event id 4; expected the token count 3", lambda s: s.resume.events.pop(0)),
    (
        "P2",
        "event id 2; expected the token count 3",
        lambda s: s.submit.events.append(s.submit.events[1]),
    ),
    ("P2", "event id 2; expected the token count 1", lambda s: s.submit.events.reverse()),
    ("P2", "tokens after its end", lambda s: s.resume.events.append(create_event(52, 5, 1, ""))),
    ("P2", "not among the 1 final tokens", lambda s: s.update_audits(token_ids=[10])),
    ("P2", "is 'abcd'; expected 'abxcd'", lambda s: s.update_audits(text="abxcd")),
    ("P2", "rejected Last-Event-ID", lambda s: s.add_exchange("resume", status_code=400)),
    ("P3", "did not find", lambda s: s.add_exchange("get", status_code=404)),
    ("P3", "no outcome on http://second", lambda s: s.audits.pop()),
    ("P3", "no outcome on http://first", lambda s: s.update_audits(state="running")),
    ("P3", "completed with 4 tokens; expected 5", lambda s: s.answer.append(14)),
    ("P3", "without a finish_reason", lambda s: s.resume.events.pop(1)),
    ("P3", "refused without an error", lambda s: s.update_audits(state="refused")),
    ("P3", "no client cancelled", lambda s: s.update_audits(state="cancelled")),
    ("P3", "ended as refused", lambda s: s.audits[1].response_body.update(state="refused")),
    ("P4", "received a token", lambda s: setattr(s.resume.events[0], "time_s", 30)),
    (
        "P4",
        "received a token",
        lambda s: s.add_other_request(11, events=[create_event(12, 1, 10, "a")]),
    ),
    ("P4", "not told of the pause", lambda s: s.resume.comments.clear()),
    ("P4", "proves nothing", lambda s: s.update_faults(outages=[Outage(100, 200)])),
    ("P5", "honest (device, generation) (1, 0)", lambda s: s.update_faults(liars=[Liar(1, 1)])),
    (
        "P5",
        "honest (device, generation) (0, 0)",
        lambda s: s.statuses[0].response_body["devices"][0].update(state="excluded"),
    ),
    ("P5", "no valid evidence", lambda s: s.evidence.clear()),
    ("P5", "no valid evidence", lambda s: s.evidence.update(file=(0, 0))),
    ("P5", "(1, 0) is not excluded", lambda s: s.statuses[1].response_body["exclusions"].clear()),
    ("P5", "(0, 0) is not excluded", lambda s: s.faults.liars.append(Liar(0))),
    ("P6", "no token for 5.00 s", lambda s: setattr(s.submit, "end_time_s", 7)),
    ("P6", "got 'paused: late'", lambda s: s.submit.comments.append((0.5, "paused: late"))),
    ("P6", "unacknowledged within the budget", lambda s: s.add_other_request(3, status_code=503)),
    (
        "P6",
        "no token was streamed",
        lambda s: s.update_faults(device_fault_intervals=[DeviceFaultInterval(20, 30, 2)]),
    ),
    ("API", "expected one request id", lambda s: s.add_exchange("submit", request_id="second")),
    ("API", "expected status 409", lambda s: s.add_exchange("conflict")),
    ("API", "409 for the original body", lambda s: s.add_exchange("submit", status_code=409)),
    ("API", "could not be parsed", lambda s: s.add_exchange("get", protocol_error="bad JSON")),
    ("API", "replays to other tokens", lambda s: s.replayed_answers["key"].pop()),
    ("Isolation", "open for 2.50 s", lambda s: setattr(s.submit, "end_time_s", 3.5)),
    ("Isolation", "prove nothing", lambda s: s.update_faults(isolations=[Isolation(1, 1, 8)])),
    ("Health", "ok with node states", lambda s: s.statuses.append(create_status(71, "ok"))),
    ("Health", "expected paused", lambda s: s.statuses.append(create_status(21, "degraded"))),
    ("Health", "within the budget", lambda s: s.statuses.append(create_status(4, "paused"))),
    ("Memory", "open_block damage without", lambda s: s.faults.damaged_coordinators.clear()),
    ("Memory", "1 reported no damage", lambda s: s.faults.damaged_coordinators.append(1)),
]


@pytest.mark.parametrize(
    ("promise", "expected_message", "alter_sample"),
    ALTERATIONS,
    ids=[f"{promise}: {message}" for promise, message, _ in ALTERATIONS],
)
def test_doctored_record_is_rejected(promise, expected_message, alter_sample):
    sample = Sample()
    alter_sample(sample)
    messages = sample.find_violations().get(promise, [])
    assert any(expected_message in message for message in messages), messages


def create_chat_events(first_id, texts):
    objects = [{"type": "content_block_delta", "delta": {"text": text}} for text in texts]
    objects.append({"type": "message_stop"})
    return [StreamEvent(1, event_id, data) for event_id, data in enumerate(objects, first_id)]


class FeatureSample:
    """A correct record with a chat, searches, a batch, a corrected answer and a demotion."""

    def __init__(self):
        answer = [10, 11, 12, 13]
        body = {"messages": [{"role": "user", "content": "rust"}], "max_tokens": 4}
        body |= {"temperature": 0, "seed": 5}
        self.exchanges = []
        self.submit = self.add_exchange("submit", request_body=body, path="/v1/messages")
        self.submit.events = create_chat_events(1, "ab")[:2]
        self.resume = self.add_exchange(
            "resume", last_event_id=2, events=create_chat_events(3, "cd")
        )
        self.replay = self.add_exchange("replay", events=create_chat_events(1, "abcd"))
        self.audits = [create_audit(url) for url in URLS]
        self.audit_state = self.add_response("audit_state", audit="passed", token_ids=[*answer])
        self.receipt = self.add_response("receipt", token_ids=[*answer])
        self.verified_receipts = {"key"}
        self.searches = [self.add_search() for _ in URLS]

        self.wrong_submit = self.add_exchange("submit", key="wrong", request_body=dict(BODY))
        self.wrong_submit.events = [create_event(1, 1, 99, "x")]
        self.wrong_state = self.add_response("audit_state", "wrong", audit="failed", token_ids=[99])
        self.correction = self.add_response(
            "correction", "wrong", state="completed", audit="passed", token_ids=[*answer]
        )

        lines = [{"custom_id": "line", "body": BODY}]
        self.add_exchange("upload", key="batch", request_body={"lines": lines})
        self.exchanges[-1].response_body = {"id": "file"}
        self.add_response("create_batch", "batch", id="batch", status="in_progress")
        counts = {"total": 1, "completed": 1, "failed": 0}
        self.batch = self.add_response(
            "get_batch", "batch", status="completed", request_counts=counts
        )
        self.line_tokens = [*answer]
        response = {"body": {"choices": [{"token_ids": self.line_tokens}]}}
        self.result_lines = [{"custom_id": "line", "response": response}]
        self.add_response("batch_results", "batch", lines=self.result_lines)

        self.statuses = [create_status(time_s, "degraded") for time_s in (30, 70)]
        self.coordinators = [item.response_body["coordinators"][0] for item in self.statuses]
        self.coordinators[0].update(state="impaired", is_quarantined=True)
        self.actions = [{"kind": "exclusion"}, {"kind": "takeover"}]
        self.statuses[1].response_body["remediation"] = {"actions": self.actions}
        self.answers = dict.fromkeys(("key", "wrong", "batch/line"), answer)
        self.faults = InjectedFaults(
            [Liar(1)],
            damaged_coordinators=[0],
            slowdowns=[Slowdown(0, 20, 40)],
            miscomputing_coordinators=[0],
            expected_actions=["takeover"],
        )

    def add_exchange(self, operation, **fields):
        time_s = len(self.exchanges)
        self.exchanges.append(create_exchange(operation, time_s, time_s, **fields))
        return self.exchanges[-1]

    def add_response(self, operation, key="key", **body):
        return self.add_exchange(operation, key=key, response_body=body).response_body

    def add_search(self):
        body = {"revision": 7, "passages": [{"text": "rust"}], "prompt_prefix": "Passages: rust"}
        self.add_exchange("search", key="", request_body={"query": "rust"}, response_body=body)
        return body

    def find_violations(self):
        record = Record(URLS, [*self.exchanges, *self.audits, *self.statuses])
        oracle_results = (self.answers, {"file": (1, 0)}, {}, frozenset(self.verified_receipts))
        return find_violations(
            CheckInput(record, build_histories(record), self.faults, *oracle_results)
        )


def test_correct_record_of_features_passes():
    assert FeatureSample().find_violations() == {}


def test_required_audit_may_end_a_request_before_its_wrong_token():
    sample = FeatureSample()
    sample.wrong_submit.request_body["require_audit"] = True
    sample.wrong_submit.events = [create_event(1, 1, 10, "a")]
    sample.wrong_state.update(state="refused", token_ids=[10])
    assert sample.find_violations() == {}


FEATURE_ALTERATIONS = [
    ("P1", "token 99 at index 0", lambda s: s.audits[0].response_body.update(token_ids=[99])),
    ("P1", "wrong: submit", lambda s: s.wrong_state.update(audit="passed")),
    ("API", "409 for the original", lambda s: s.add_exchange("continue", status_code=409)),
    (
        "P1",
        "key: continue",
        lambda s: (
            setattr(s.submit, "path", "/v1/completions"),
            s.add_exchange("continue", last_event_id=2, events=[create_event(9, 3, 11, "b")]),
        ),
    ),
    ("Events", "event id 4; expected 3", lambda s: s.resume.events.pop(0)),
    ("Events", "an earlier one had", lambda s: s.replay.events[0].data["delta"].update(text="x")),
    ("Events", "does not start", lambda s: s.audits[0].response_body.update(text="axcd")),
    ("Events", "answer is 'abcd'", lambda s: s.audits[0].response_body.update(text="abcde")),
    (
        "Events",
        "answer is 'abc'",
        lambda s: s.add_response("submit", output=[{"content": [{"text": "abc"}]}]),
    ),
    ("Events", "ended a completed", lambda s: s.resume.events[-1].data.update(type="error")),
    ("Library", "has revision 0", lambda s: s.searches[1].update(revision=None, passages=[])),
    ("Library", "other passages", lambda s: s.searches[1].update(passages=[])),
    ("Library", "prompt_prefix lacks", lambda s: s.searches[0].update(prompt_prefix="")),
    ("Batches", "status 404", lambda s: s.add_exchange("get_batch", key="batch", status_code=404)),
    ("Batches", "one id from upload", lambda s: s.add_response("upload", "batch", id="other")),
    ("Batches", "state is ('in_progress'", lambda s: s.batch.update(status="in_progress")),
    ("Batches", "could not be read", lambda s: s.exchanges.pop()),
    ("Batches", "between reads", lambda s: s.add_response("batch_results", "batch", lines=[])),
    ("Batches", "lines ['line', 'line']", lambda s: s.result_lines.extend(s.result_lines)),
    ("Batches", "has the tokens [10, 11, 12];", lambda s: s.line_tokens.pop()),
    ("Audits", "is pending", lambda s: s.audit_state.update(audit="pending")),
    ("Audits", "wrong answer has passed", lambda s: s.wrong_state.update(audit="passed")),
    ("Audits", "right answer has failed", lambda s: s.audit_state.update(audit="failed")),
    ("Audits", "no coordinator miscomputed", lambda s: s.faults.miscomputing_coordinators.clear()),
    ("Audits", "did not miscompute", lambda s: s.faults.miscomputing_coordinators.clear()),
    ("Audits", "none of the", lambda s: s.coordinators[0].update(is_quarantined=False)),
    ("Audits", "the correction is", lambda s: s.correction.update(token_ids=[99])),
    ("Audits", "the correction is (None", lambda s: s.correction.clear()),
    ("Audits", "despite", lambda s: s.wrong_submit.request_body.update(require_audit=True)),
    ("Audits", "no receipt that verifies", lambda s: s.verified_receipts.clear()),
    ("Audits", "receipt has other tokens", lambda s: s.receipt.update(token_ids=[10])),
    ("Demotion", "a demotion", lambda s: s.coordinators[0].update(state="ready")),
    ("Demotion", "a reinstatement", lambda s: s.coordinators[1].update(state="impaired")),
    ("Remediation", "has the expected action", lambda s: s.actions.pop()),
    ("Remediation", "unexpected action", lambda s: s.actions.append({"kind": "reencoding"})),
]


@pytest.mark.parametrize(
    ("promise", "expected_message", "alter_sample"),
    FEATURE_ALTERATIONS,
    ids=[f"{promise}: {message}" for promise, message, _ in FEATURE_ALTERATIONS],
)
def test_doctored_record_of_features_is_rejected(promise, expected_message, alter_sample):
    sample = FeatureSample()
    alter_sample(sample)
    messages = sample.find_violations().get(promise, [])
    assert any(expected_message in message for message in messages), messages


@pytest.mark.parametrize("content", ['{"lairs": []}', '{"liars": [{"slot": 1}]}'])
def test_unknown_key_in_faults_file_is_rejected(tmp_path, content):
    path = tmp_path / "faults.json"
    path.write_text(content)
    with pytest.raises(ValueError, match=r"lairs|slot"):
        read_faults(path)


@pytest.fixture
def cluster(tiny_model, tmp_path):
    """The content of cluster.json, for a station that restarts its dead nodes."""
    directory = tmp_path / "station"
    command = [BINARY_PATH, "up", "--model", tiny_model, "--directory", directory]
    with subprocess.Popen([*command, "--faulty-devices", "--resident-cache-bytes", "0"]) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "codedlm up exited before the station was ready"
                time.sleep(0.1)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            process.terminate()


def test_station_keeps_its_promises_with_liars_and_crashes(cluster, tiny_model, tmp_path):
    liars = [Liar(2), Liar(5)]
    for liar in liars:
        device = cluster["devices"][liar.device]
        Path(device["data_directory"], "fault.json").write_text('{"lie": {"mode": "off_by_one"}}')
        os.kill(device["pid"], signal.SIGHUP)
    station = StationAddress([item["url"] for item in cluster["coordinators"]], cluster["api_key"])
    traffic = TrafficOptions(seed=1, client_count=8, prefix_tokens=100, answer_tokens=30)
    directory = tmp_path / "recording"
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(
            record_station, BINARY_PATH, station, traffic, Timeouts(6, drain_s=400), directory
        )
        time.sleep(3)
        os.kill(cluster["coordinators"][1]["pid"], signal.SIGKILL)
        os.kill(cluster["devices"][0]["pid"], signal.SIGKILL)
        recording.result()

    check_input = load_check_input(BINARY_PATH, tiny_model, directory, InjectedFaults(liars))
    assert find_violations(check_input) == {}
    assert any(exchange.transport_error for exchange in check_input.record.exchanges)

    evidence_path = next((directory / "evidence").iterdir())
    evidence_path.write_bytes(evidence_path.read_bytes()[:-1])
    assert evidence_path.name not in verify_evidence_files(
        BINARY_PATH, tiny_model, evidence_path.parent
    )
