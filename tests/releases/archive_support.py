"""The steps that both the writer and the tests of an archive perform."""

import json
from pathlib import Path

import openai

from api_support import resume_stream
from load_tool.station import get_binary_path, run_command

STATION = "cooperative/stations/north"


def get_archive_path(version):
    return Path(__file__).with_name(f"{version}.tar.xz")


def submit_request(client, idempotency_key, body):
    """Returns the id of a streamed request, without reading its answer."""
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    with client.send_request("POST", path, body, {"Idempotency-Key": idempotency_key}) as response:
        assert response.status == 200, response.read()
        return response.headers["X-Request-Id"]


def read_stream_events(client, request_id):
    events = resume_stream(client, request_id, 0).events
    return [json.loads(event.data) for event in events if event.data != "[DONE]"]


def connect_sdk(client):
    return openai.OpenAI(base_url=f"{client.url}/v1", api_key=client.api_key)


def search_library(client, query):
    return client.fetch_json("/v1/library/search", "POST", {"query": query})["passages"]


def run_cooperative_command(directory, *arguments):
    command = (get_binary_path(), *arguments, "--cooperative", directory / "cooperative")
    return run_command(*command, input_text="yes\n").strip()
