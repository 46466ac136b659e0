"""The stock OpenAI SDK behind `codedlm proxy`."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from types import SimpleNamespace

import openai
import pytest

from api_support import compute_reference_tokens, start_proxy
from load_tool.processes import wait_until
from load_tool.station import get_binary_path

pytestmark = pytest.mark.xdist_group("proxy")

MESSAGES = [{"role": "user", "content": "When to sow?"}]
EXTENSIONS = {"ignore_eos": True, "return_token_ids": True}


def create_chat(client, max_tokens, **options):
    return client.chat.completions.create(
        model="any",
        messages=MESSAGES,
        seed=5,
        max_tokens=max_tokens,
        extra_body=EXTENSIONS,
        **options,
    )


def compute_expected_tokens(model, max_tokens):
    body = {"messages": MESSAGES, "seed": 5, "max_tokens": max_tokens, "ignore_eos": True}
    return compute_reference_tokens(model, body)


def signal_nodes(station, nodes, signal_number):
    station.signal_nodes(nodes, signal_number, with_store_members=False)


def count_unfinished_requests(replica):
    counts = replica.fetch_json("/v1/status")["requests"]
    return counts["queued"] + counts["running"]


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_answers_are_unbroken_when_their_coordinator_fails(launch_station, tiny_model, failure):
    station = launch_station("--no-restart")
    with start_proxy(station.replicas[0]) as client, ThreadPoolExecutor() as executor:
        stream = create_chat(client, 400, stream=True, stream_options={"include_usage": True})
        chunks = [next(stream)]
        signal_nodes(station, station.devices, signal.SIGSTOP)
        whole_answer = executor.submit(create_chat, client, 30)
        wait_until(lambda: count_unfinished_requests(station.replicas[1]) == 2, "both are accepted")
        if failure == "kill":
            station.kill_nodes(station.coordinators[:1])
        else:
            signal_nodes(station, station.coordinators[:1], signal.SIGSTOP)
        signal_nodes(station, station.devices, signal.SIGCONT)
        *answer_chunks, usage_chunk = [*chunks, *stream]
        assert whole_answer.result().choices[0].token_ids == compute_expected_tokens(tiny_model, 30)
        assert client.models.list().data[0].id == "tiny"
    signal_nodes(station, station.coordinators[:1], signal.SIGCONT)

    choices = [chunk.choices[0] for chunk in answer_chunks]
    token_ids = [token for choice in choices for token in choice.token_ids]
    assert token_ids == compute_expected_tokens(tiny_model, 400)
    assert [choice.finish_reason for choice in choices] == [None] * 399 + ["length"]
    assert usage_chunk.usage.completion_tokens == 400
    request = station.replicas[1].fetch_json("/v1/requests/" + usage_chunk.id)
    assert "".join(choice.delta.content or "" for choice in choices) == request["text"]


def test_errors_pass_through_and_a_lost_stream_is_an_error(launch_station):
    station = launch_station("--no-restart")
    replica = station.replicas[0]
    with start_proxy(replica, "--retry-seconds=1") as client:
        with pytest.raises(openai.AuthenticationError):
            client.with_options(api_key="wrong").models.list()
        with pytest.raises(openai.BadRequestError, match="'temperature'"):
            create_chat(client, 5, temperature=9, stream=True)

        signal_nodes(station, station.devices, signal.SIGSTOP)
        with pytest.raises(openai.APITimeoutError):
            create_chat(client, 8000, timeout=1)
        cancelled_metric = 'codedlm_station_outcomes_total{outcome="cancelled"}'
        wait_until(lambda: replica.fetch_metrics()[cancelled_metric], "the call is cancelled", 60)
        signal_nodes(station, station.devices, signal.SIGCONT)

        cancelled_stream = create_chat(client, 8000, stream=True)
        replica.fetch_json("/v1/requests/" + next(cancelled_stream).id, "DELETE")
        with pytest.raises(openai.APIError, match="cancelled"):
            list(cancelled_stream)

        lost_stream = create_chat(client, 8000, stream=True)
        next(lost_stream)
        station.kill_nodes(station.coordinators)
        with pytest.raises(openai.APIError, match="the proxy cannot resume it"):
            list(lost_stream)
        with pytest.raises(openai.InternalServerError, match="reaches no coordinator"):
            client.models.list()


@pytest.mark.sanitized
def test_proxy_reaches_an_https_station_and_its_exit_breaks_an_open_stream(launch_station):
    station = launch_station("--coordinator-option=use_https=true")
    with start_proxy(station.replicas[0], "--directory", station.directory) as client:
        stream = create_chat(client, 8000, stream=True)
        assert len(next(stream).choices[0].token_ids) == 1
    with pytest.raises(openai.APIConnectionError):
        list(stream)


class BreakingCoordinator(BaseHTTPRequestHandler):
    """Closes its first stream between the finish reason and [DONE]."""

    def send_body(self, content_type, body):
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.send_header("X-Request-Id", "r")
        self.end_headers()
        self.wfile.write(body.encode())

    def send_events(self, first_index, ending):
        choices = [
            {"delta": {"content": "a"}},
            {"delta": {"content": "b"}, "finish_reason": "stop"},
        ]
        events = [
            f"id: {n}\ndata: {json.dumps({'choices': [c]})}\n\n" for n, c in enumerate(choices, 1)
        ]
        self.send_body("text/event-stream", "".join(events[first_index:]) + ending)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_events(0, "id: 2\ndata: [DO")

    def do_GET(self):
        if self.path == "/v1/status":
            self.send_body("application/json", "{}")
        else:
            self.send_events(int(self.headers["Last-Event-ID"]), "id: 2\ndata: [DONE]\n\n")


def test_finish_reason_arrives_once_if_the_stream_breaks_after_it():
    with ThreadingHTTPServer(("127.0.0.1", 0), BreakingCoordinator) as server:
        Thread(target=server.serve_forever).start()
        replica = SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}", api_key="k")
        try:
            with start_proxy(replica) as client:
                choices = [chunk.choices[0] for chunk in create_chat(client, 2, stream=True)]
        finally:
            server.shutdown()
    assert [(c.delta.content, c.finish_reason) for c in choices] == [("a", None), ("b", "stop")]


def test_plain_http_beyond_loopback_needs_a_flag():
    arguments = ["--url=http://127.0.0.1:1", "--api-key=k", "--listen-address=0.0.0.0"]
    proxy = subprocess.run([get_binary_path(), "proxy", *arguments], capture_output=True, text=True)
    assert proxy.returncode == 1
    assert "--allow-plain-http" in proxy.stderr
