"""Which station gets a client's next call, with scripted stations."""

import json
import subprocess
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import openai
import pytest

from api_support import start_proxy
from diverging_streams import format_first_stream, format_refused_stream, format_resumed_stream
from load_tool.api_client import ApiClient
from load_tool.station import get_binary_path

UNAVAILABLE = (503, {"error": {"message": "unavailable"}})


@pytest.fixture(autouse=True)
def use_empty_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))


@contextmanager
def start_scripted_station(get_response, peer_url=None):
    """Yields the URL. `get_response(method, path, body)` returns a status, and an object or the
    text of a stream."""

    class Handler(BaseHTTPRequestHandler):
        def handle_call(self):
            request_body = self.rfile.read(int(self.headers["Content-Length"] or 0)).decode()
            if self.path in ("/v1/status", "/v1/peers", "/healthz"):
                peer = {"name": "peer", "urls": [peer_url], "accepts_key": True}
                status, content = 200, {"peers": [peer] if peer_url else []}
            else:
                status, content = get_response(self.command, self.path, request_body)
            is_stream = isinstance(content, str)
            body = (content if is_stream else json.dumps(content)).encode()
            self.send_response(status)
            self.send_header("Content-Type", "text/event-stream" if is_stream else "text/json")
            self.send_header("Content-Length", str(len(body)))
            if is_stream or "request_id" in content:
                self.send_header("X-Request-Id", "first")
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = do_DELETE = handle_call  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_proxy_cancels_a_request_at_the_station_that_streamed_it_last():
    has_peer_streamed = threading.Event()

    def respond_at_peer(method, _path, _body):
        if method == "DELETE":
            return 200, {"station": "peer"}
        if has_peer_streamed.is_set():
            return UNAVAILABLE
        has_peer_streamed.set()
        return 200, ": running\n"

    def respond_at_home(method, _path, _body):
        if method == "DELETE":
            return 200, {"station": "home"}
        if method == "POST":
            return 200, format_first_stream()
        return (200, format_resumed_stream([1, 2])) if has_peer_streamed.is_set() else UNAVAILABLE

    with (
        start_scripted_station(respond_at_peer) as peer_url,
        start_scripted_station(respond_at_home, peer_url) as home_url,
        start_proxy(ApiClient(home_url, "key")) as client,
    ):
        stream = client.chat.completions.create(model="any", messages=[], stream=True)
        assert [chunk.choices[0].delta.content for chunk in stream] == ["a", "b"]
        assert client.delete("/requests/first", cast_to=object) == {"station": "home"}


@pytest.mark.parametrize(
    "refusal",
    [
        (400, {"error": {"message": "Last-Event-ID exceeds the answer's tokens"}}),
        (200, format_refused_stream()),
    ],
    ids=["status", "event"],
)
def test_refused_home_copy_does_not_end_a_stream_that_a_peer_has(refusal):
    has_peer_streamed, has_home_refused = threading.Event(), threading.Event()

    def respond_at_peer(*_):
        if has_peer_streamed.is_set():
            return (
                (200, format_resumed_stream([1, 2])) if has_home_refused.is_set() else UNAVAILABLE
            )
        has_peer_streamed.set()
        return 200, ": running\n"

    def respond_at_home(method, *_):
        if method == "POST":
            return 200, format_first_stream()
        if not has_peer_streamed.is_set():
            return UNAVAILABLE
        has_home_refused.set()
        return refusal

    with (
        start_scripted_station(respond_at_peer) as peer_url,
        start_scripted_station(respond_at_home, peer_url) as home_url,
        start_proxy(ApiClient(home_url, "key")) as client,
    ):
        stream = client.chat.completions.create(model="any", messages=[], stream=True)
        assert [chunk.choices[0].delta.content for chunk in stream] == ["a", "b"]


@pytest.mark.parametrize("has_peer_served", [False, True])
def test_home_refusal_ends_a_stream_that_no_peer_resumes(has_peer_served):
    peer_responses = [(200, ": running\n")] if has_peer_served else []

    def respond_at_peer(*_):
        return peer_responses.pop() if peer_responses else UNAVAILABLE

    def respond_at_home(method, *_):
        if method == "POST":
            return 200, format_first_stream()
        return UNAVAILABLE if peer_responses else (200, format_refused_stream())

    with (
        start_scripted_station(respond_at_peer) as peer_url,
        start_scripted_station(respond_at_home, peer_url) as home_url,
        start_proxy(ApiClient(home_url, "key"), "--retry-seconds=1") as client,
        pytest.raises(openai.APIError) as error,
    ):
        list(client.chat.completions.create(model="any", messages=[], stream=True))
    assert error.value.code == ("stream_lost" if has_peer_served else "request_refused")


def test_proxy_waits_beyond_its_retry_time_for_a_copy_that_catches_up():
    call_times = []

    def get_response(method, *_):
        if method == "POST":
            return 200, format_first_stream()
        call_times.append(time.monotonic())
        if call_times[-1] - call_times[0] > 2:
            return 200, format_resumed_stream([1, 2])
        return 503, {"error": {"message": "the answer has only 1 token"}, "request_id": "first"}

    with (
        start_scripted_station(get_response) as url,
        start_proxy(ApiClient(url, "key"), "--retry-seconds=1") as client,
    ):
        stream = client.chat.completions.create(model="any", messages=[], stream=True)
        assert [chunk.choices[0].delta.content for chunk in stream] == ["a", "b"]
    assert len(call_times) < 20, "the proxy pauses between its attempts"


@pytest.mark.parametrize("is_home_dark", [False, True])
def test_ask_does_not_take_a_peer_without_a_library_for_an_empty_search(is_home_dark):
    has_peer_answered = threading.Event()
    questions = []

    def answer_question(method, body):
        if method == "POST":
            questions.append(json.loads(body)["messages"][-1]["content"])
        return 200, format_resumed_stream([1]) if method == "POST" else {}

    def respond_at_peer(method, path, body):
        if path != "/v1/library":
            return answer_question(method, body)
        has_peer_answered.set()
        return 200, {"document_count": 0}

    def respond_at_home(method, path, body):
        if not path.startswith("/v1/library"):
            return answer_question(method, body)
        if not has_peer_answered.is_set():
            return UNAVAILABLE  # It is loading its library.
        return 200, {"document_count": 1, "passages": [], "prompt_prefix": "Passages. "}

    def run_ask(url):
        command = [get_binary_path(), "ask", "--url", url, "--api-key", "key", "Which dose?"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stderr

    with start_scripted_station(respond_at_peer) as peer_url:
        with start_scripted_station(respond_at_home, peer_url) as home_url:
            messages = run_ask(home_url)
        if is_home_dark:
            messages = run_ask(home_url)
    assert questions[-1] == ("Which dose?" if is_home_dark else "Passages. Which dose?")
    assert ("no peer station has a library" in messages) == is_home_dark
