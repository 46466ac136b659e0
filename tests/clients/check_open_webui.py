"""Open WebUI from PyPI, in a browser, on SmolLM2-360M-Instruct; `./test webui` runs this test."""

import os
import socket
import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import expect
from real_models import import_model

from load_tool.processes import wait_until
from station_checks import start_checked_station


@pytest.fixture
def replica(tmp_path):
    model = import_model("HuggingFaceTB/SmolLM2-360M-Instruct", tmp_path / "model")
    arguments = ["--coordinator-option", 'request_defaults={"temperature": 0, "max_tokens": 20}']
    with start_checked_station(model, tmp_path / "station", arguments) as station:
        yield station.replicas[0]


@pytest.fixture
def open_webui_url(replica, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
    environment = os.environ | {
        "OPENAI_API_BASE_URL": f"{replica.url}/v1",
        "OPENAI_API_KEY": replica.api_key,
        "ENABLE_FORWARD_USER_INFO_HEADERS": "true",
        "DATA_DIR": str(tmp_path),
        "WEBUI_AUTH": "false",
        # With these it contacts no other server, and needs no local embedding model.
        "OFFLINE_MODE": "true",
        "ENABLE_OLLAMA_API": "false",
        "RAG_EMBEDDING_ENGINE": "openai",
        "RAG_OPENAI_API_BASE_URL": f"{replica.url}/v1",
    }
    program = Path(os.environ["CODEDLM_OPEN_WEBUI"]).absolute()
    command = [program, "serve", f"--host={address[0]}", f"--port={address[1]}"]
    with subprocess.Popen(command, cwd=tmp_path, env=environment) as server:

        def is_listening():
            assert server.poll() is None, "Open WebUI has exited"
            with socket.socket() as probe:
                return probe.connect_ex(address) == 0

        try:
            wait_until(is_listening, "Open WebUI listens")
            yield f"http://{address[0]}:{address[1]}"
        finally:
            server.kill()


def test_open_webui_holds_a_chat(open_webui_url, replica, page):
    page.goto(open_webui_url)
    page.get_by_role("button", name="Okay, Let's Go!").click()
    turns = [("What is the capital of France?", "Paris"), ("And of Italy?", "Rome")]
    answers = page.locator("#response-content-container")
    for index, (question, expected_word) in enumerate(turns):
        page.locator("#chat-input").fill(question)
        page.locator("#send-message-button").click()
        expect(answers.nth(index)).to_contain_text(expected_word)
        expect(page.locator(".regenerate-response-button")).to_have_count(index + 1)

    request_ids = [request["id"] for request in replica.fetch_json("/v1/requests")["data"]]
    records = [replica.fetch_json(f"/v1/requests/{request_id}") for request_id in request_ids]
    # Open WebUI's built-in tools would take 7,000 tokens.
    assert max(record["usage"]["prompt_tokens"] for record in records) < 1000
    texts = [record["text"] for record in records]
    for answer in answers.all_inner_texts():
        assert answer.split() in [text.split() for text in texts]

    # A caller with the same key finds nothing of the user's chat in the cache.
    chat = max(
        records, key=lambda record: record["usage"]["prompt_tokens_details"]["cached_tokens"]
    )
    assert chat["usage"]["prompt_tokens_details"]["cached_tokens"] > 0
    replay = replica.fetch_json("/v1/completions", "POST", chat["request"])
    assert replay["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
