"""Calls that return a response's status, headers and body, whatever the status."""

import json
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass
from email.message import Message

import openai

from load_tool.api_client import read_server_events
from load_tool.checker import compute_reference_answers
from load_tool.station import get_binary_path

LONG_REQUEST = {"prompt": [1, 2], "max_tokens": 8000, "ignore_eos": True, "stream": True}


@dataclass
class Reply:
    status: int
    headers: Message
    body: dict


@dataclass
class Stream:
    request_id: str
    events: list  # Without comments.

    @property
    def choices(self):
        chunks = [json.loads(event.data) for event in self.events if event.data != "[DONE]"]
        return [choice for chunk in chunks for choice in chunk.get("choices", [])]

    @property
    def text(self):
        return "".join(choice["text"] for choice in self.choices)

    @property
    def token_ids(self):
        return [token for choice in self.choices for token in choice["token_ids"]]


def call_api(replica, method, path, body=None, headers=None):
    with replica.send_request(method, path, body, headers) as response:
        return Reply(response.status, response.headers, json.loads(response.read()))


def post_completion(replica, body, headers=None):
    return call_api(replica, "POST", "/v1/completions", body, headers)


def collect_stream(response):
    assert response.status == 200, response.read()
    events = [event for event in read_server_events(response) if event.data is not None]
    return Stream(response.headers["X-Request-Id"], events)


def stream_completion(replica, body):
    with replica.send_request("POST", "/v1/completions", body | {"stream": True}) as response:
        return collect_stream(response)


def resume_stream(replica, request_id, last_event_id):
    path = f"/v1/requests/{request_id}/stream"
    with replica.send_request("GET", path, headers={"Last-Event-ID": str(last_event_id)}) as reply:
        return collect_stream(reply)


def make_request(**parameters):
    defaults = {"prompt": "When to sow?", "max_tokens": 40, "seed": 7, "ignore_eos": True}
    return defaults | {"return_token_ids": True} | parameters


def compute_reference_tokens(model, body):
    return compute_reference_answers(model, [body])[0]


@contextmanager
def start_proxy_process(replica, *arguments):
    """Yields the process and its base URL."""
    command = [get_binary_path(), "proxy", "--url", replica.url, "--api-key", replica.api_key]
    with subprocess.Popen([*command, "--port=0", *arguments], stdout=subprocess.PIPE) as proxy:
        try:
            yield proxy, proxy.stdout.readline().split()[-1].decode()
        finally:
            proxy.terminate()
    assert proxy.returncode == 0


@contextmanager
def start_proxy(replica, *arguments):
    """Yields an SDK client that never retries by itself."""
    with start_proxy_process(replica, *arguments) as (_, base_url):
        yield openai.OpenAI(base_url=base_url, api_key=replica.api_key, max_retries=0)
