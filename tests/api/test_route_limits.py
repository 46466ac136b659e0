"""The routes of tokens, files and batches at their limits of memory and of the store's bytes."""

import json
from dataclasses import replace
from pathlib import Path

import openai
import pytest

from api_support import call_api
from model_import.checkpoints import import_model, write_checkpoint
from station_checks import run_module_station

pytestmark = pytest.mark.xdist_group("route_limits")

TOOL_TEMPLATE = (
    "{{ tools | tojson }}{% for turn in messages %}{{ turn.content }}"
    "{% for call in turn.tool_calls or [] %}<tool_call>{{ call.function | tojson }}</tool_call>"
    "{% endfor %}{% endfor %}"
)


@pytest.fixture(scope="module")
def station(tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    config = {"num_hidden_layers": 1, "max_position_embeddings": 131072}
    source = write_checkpoint(directory / "source", config)
    (source / "chat_template.jinja").write_text(TOOL_TEMPLATE)
    model = import_model(source, directory / "model")
    yield from run_module_station(model, tmp_path_factory)


def connect_user(replica, user):
    key = replica.fetch_json("/v1/keys", "POST", {"user": user})["key"]
    return openai.OpenAI(base_url=f"{replica.url}/v1", api_key=key, max_retries=0)


def reset_peak_megabytes(node):
    """Returns the current resident size, to which the peak falls."""
    Path(f"/proc/{node.process.pid}/clear_refs").write_text("5")
    return read_peak_megabytes(node)


def read_peak_megabytes(node):
    return node.process.read_memory_bytes("VmHWM") / 1e6


@pytest.mark.usefixtures("unsanitized_binary")
def test_pieces_of_the_largest_text_fit_into_a_boards_spare_memory(station):
    body = json.dumps({"content": "\u1200" * 699_000, "with_pieces": True}, ensure_ascii=False)
    start_megabytes = reset_peak_megabytes(station.coordinators[0])
    with station.replicas[0].send_request("POST", "/tokenize", body.encode()) as response:
        assert response.read().count(b'"piece"') == 3 * 699_000
    assert read_peak_megabytes(station.coordinators[0]) - start_megabytes < 250


def test_list_of_batches_does_not_expand_their_metadata(station):
    client = connect_user(station.replicas[1], "lister")
    file = client.files.create(file=("a.jsonl", b'{"custom_id":1,"body":{}}'), purpose="batch")
    metadata = {"nested": [[[[[[[[[]]]]]]]]] * 540}
    body = {"input_file_id": file.id, "endpoint": "/v1/completions", "metadata": metadata}
    user = replace(station.replicas[1], api_key=client.api_key)
    for _ in range(100):
        assert call_api(user, "POST", "/v1/batches", body).status == 200
    start_megabytes = reset_peak_megabytes(station.coordinators[1])
    batches = user.fetch_json("/v1/batches?limit=1000")["data"]
    assert [batch["metadata"] for batch in batches] == [metadata] * 100
    assert read_peak_megabytes(station.coordinators[1]) - start_megabytes < 15


def test_deleted_files_limit_only_their_own_user(station):
    client = connect_user(station.replicas[2], "uploader")
    lines = [
        json.dumps({"custom_id": index, "body": {"prompt": "x" * 30000}}) for index in range(270)
    ]
    upload = {"file": ("input.jsonl", "\n".join(lines).encode()), "purpose": "batch"}
    with pytest.raises(openai.RateLimitError, match="has deleted or replaced"):
        for _ in range(6):
            client.files.delete(client.files.create(**upload).id)
    assert connect_user(station.replicas[2], "other").files.create(**upload).bytes > 8_000_000


def test_model_with_a_tool_format_leaves_the_built_in_tools_to_open_webui(station):
    [model] = station.replicas[0].fetch_json("/v1/models")["data"]
    assert model["info"]["meta"]["capabilities"] == {"vision": False}
