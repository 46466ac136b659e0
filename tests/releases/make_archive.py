"""Writes VERSION.tar.xz with the programs of a release. Run it once for each release:

CODEDLM_BINARY=RELEASE/build/bin/codedlm PYTHONPATH=tools:tests:tests/support \
    .venv/bin/python tests/releases/make_archive.py

The archive's private keys belong to this test station on loopback.
"""

import itertools
import json
import re
import shutil
import tempfile
from dataclasses import replace
from pathlib import Path

from archive_support import (
    STATION,
    connect_sdk,
    get_archive_path,
    read_stream_events,
    run_cooperative_command,
    search_library,
    submit_request,
)
from playwright.sync_api import sync_playwright

from api_support import compute_reference_tokens
from document_files import make_docx, make_pdf
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station
from model_import.checkpoints import CASES, import_model, write_checkpoint
from pages.page_support import complete_turn, download_json, fix_answer_length, open_page
from station_checks import throttle_devices

VERSION = run_command(get_binary_path(), "--version").split()[-1]
UP_ARGUMENTS = (
    *("--devices", 6, "-k", 2, "-f", 2, "--faulty-devices", "--resident-cache-bytes", 0),
    *("--coordinator-option", "min_split_weight_count=1", "model_directory=../../../../model"),
)
# `codedlm up` picks ports from 10000 on, so no other test's station takes these.
FIRST_PORT = 9580 + 40 * int(VERSION.split(".")[1])
LIE_SCOPE_BY_DEVICE = {0: "prefill", 1: "attention"}

END_TOKEN = 256
MODEL_CONFIG = {
    "hidden_size": 64,
    "intermediate_size": 64,
    "num_attention_heads": 4,
    "max_position_embeddings": 2048,
    "eos_token_id": END_TOKEN,
}
CHAT_TEMPLATE = (
    "{% for tool in tools or [] %}{{ tool | tojson }}\n{% endfor %}"
    "{% for message in messages %}{{ message.role }}: {{ message.content }}"
    "{% for call in message.tool_calls or [] %}<tool_call>\n"
    '{"name": "{{ call.function.name }}", "arguments": {{ call.function.arguments | tojson }}}'
    "\n</tool_call>{% endfor %}<|end|>{% endfor %}assistant: "
)

PLAIN_BODY = {
    "prompt": "Wheat rust. " * 12,
    "max_tokens": 100,
    "seed": 7,
    "temperature": 0.8,
    "top_p": 0.9,
    "stop": ["blight"],
    "ignore_eos": True,
}
SCHEMA = {
    "type": "object",
    "properties": {"field": {"enum": ["north", "south"]}, "daily": {"type": "boolean"}},
    "required": ["field", "daily"],
    "additionalProperties": False,
}
CHAT_BODY = {"messages": [{"role": "user", "content": "Rain?"}], "seed": 3, "max_tokens": 200}


def make_schema_body(schema):
    response_format = {"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}
    return CHAT_BODY | {"response_format": response_format}


SCHEMA_BODY = make_schema_body(SCHEMA)
TOOLS = [{"type": "function", "function": {"name": "read_gauge", "parameters": SCHEMA}}]
CALL_BODY = CHAT_BODY | {
    "logit_bias": {"189": 100},  # A control character. Random weights would give an invalid call.
    "tools": TOOLS,
    "tool_choice": {"type": "function", "function": {"name": "read_gauge"}},
}
BODIES = {
    "plain": PLAIN_BODY,
    "chat": CHAT_BODY | {"max_tokens": 12, "logprobs": True, "top_logprobs": 2, "top_k": 20},
    "schema": SCHEMA_BODY | {"logprobs": True},
    "truncated_schema": SCHEMA_BODY | {"max_tokens": 6},
    "call": CALL_BODY,
    "truncated_call": CALL_BODY | {"max_tokens": 60},
    "optional_call": CHAT_BODY | {"tools": TOOLS, "max_tokens": 20},
}
BATCH_CONTENT = "".join(
    json.dumps({"custom_id": seed, "body": PLAIN_BODY | {"seed": seed, "max_tokens": 5}}) + "\n"
    for seed in range(2)
)
DOCUMENTS = {
    "rust.pdf": make_pdf(["Spray copper against rust."]),
    "lime.docx": make_docx("<w:p><w:r><w:t>Lime needs 2 t/ha.</w:t></w:r></w:p>"),
    "seed.csv": b"crop,kg\nbarley,120\n",
    "frost.txt": "Frost starts below 0 °C.".encode(),
}


def create_model(directory, output_directory):
    """The model and its text bundle have the highest format versions that the release writes."""
    checkpoint = write_checkpoint(directory, MODEL_CONFIG)
    tokenizer = json.loads((checkpoint / "tokenizer.json").read_text())
    tokenizer["added_tokens"] = [{"id": END_TOKEN, "content": "<|end|>", "special": True}]
    documents = {
        "tokenizer": tokenizer | {"version": "2.0"},
        "tokenizer_config": {"chat_template": CHAT_TEMPLATE, "eos_token": "<|end|>"},
        "generation_config": {"do_sample": True, "temperature": 0.6, "top_k": 40},
    }
    for name, document in documents.items():
        (checkpoint / f"{name}.json").write_text(json.dumps(document))
    return import_model(checkpoint, output_directory, "--weight-bits", "5")


def create_station(model, directory):
    with start_station(model, directory, UP_ARGUMENTS) as station:
        pass
    for node in station.nodes:
        shutil.rmtree(node.data_directory)
    path, ports = directory / "station.toml", itertools.count(FIRST_PORT)
    path.write_text(re.sub(r"(?<=_port = )\d+", lambda _: str(next(ports)), path.read_text()))


def create_keys(directory, admin):
    """Returns the keys by name. Those whose names start with "revoked" are revoked."""
    keys = {
        user: admin.fetch_json("/v1/keys", "POST", {"user": user})["key"]
        for user in ("active", "revoked")
    }
    admin.fetch_json("/v1/keys/revoked", "DELETE")
    names = {"member": "Zoë Müller", "revoked_by_name": "José García", "revoked_by_key": "李娜"}
    for role, name in names.items():
        keys[role] = run_cooperative_command(directory, "key", "create", name)
    run_cooperative_command(directory, "key", "revoke", "José García")
    run_cooperative_command(directory, "key", "revoke", keys["revoked_by_key"])
    keys["reissued"] = run_cooperative_command(directory, "key", "create", "José García")
    return keys | {"admin": admin.api_key}


def remove_station(directory):
    south = directory / "cooperative/stations/south"
    hosts = "127.0.0.2,127.0.0.3,127.0.0.4"
    run_command(get_binary_path(), "init", "--directory", south, "--coordinator", hosts)
    shutil.rmtree(south)
    try:
        run_cooperative_command(directory, "cooperative", "remove", "south")
    except LoadToolError as error:
        assert "the removal is saved" in str(error)


def hold_conversation(user):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        open_page(page, user)
        fix_answer_length(page, 8)
        for question in ("Barley?", "Depth?"):
            complete_turn(page, question)
        page.get_by_role("button", name="Receipt").nth(1).wait_for()
        page.reload()
        page.locator(".answer-text").nth(1).wait_for()
        return {
            "storage": page.evaluate("({...localStorage})"),
            "answers": page.locator(".answer-text").all_text_contents(),
            "export": download_json(page, "Export"),
        }


def exclude_devices(station, user):
    for device_id, scope in LIE_SCOPE_BY_DEVICE.items():
        lie = {"mode": "off_by_one", "scope": scope, "probability": 1.0, "seed": 1}
        station.set_device_fault(station.devices[device_id], "lie", lie)
    while len(station.fetch_excluded_devices()) < len(LIE_SCOPE_BY_DEVICE):
        user.fetch_json("/v1/completions", "POST", PLAIN_BODY)
    wait_until(
        lambda: len(list(station.directory.rglob("*.evidence"))) == 3 * len(LIE_SCOPE_BY_DEVICE),
        "every coordinator has the evidence",
    )


def fill_library(directory, user):
    """Returns the passages by the query that finds them."""
    paths = [directory.parent / name for name in DOCUMENTS]
    for path in paths:
        path.write_bytes(DOCUMENTS[path.name])
    run_cooperative_command(directory, "library", "add", *paths)
    return {query: search_library(user, query) for query in ("rust", "lime", "barley", "frost")}


def create_batch(user):
    client = connect_sdk(user)
    file = client.files.create(file=("input.jsonl", BATCH_CONTENT.encode()), purpose="batch")
    return client.batches.create(
        input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
    ).id


def store_finished_batch(user):
    path = f"/v1/batches/{create_batch(user)}"
    wait_until(lambda: user.fetch_json(path)["status"] == "completed", "the batch is complete")
    batch = user.fetch_json(path)
    return {
        "object": batch,
        "output": connect_sdk(user).files.content(batch["output_file_id"]).text,
    }


def create_layered_model(directory, content):
    """Returns the tokens of a model of arithmetic version 3."""
    source = write_checkpoint(directory / "gemma", CASES["gemma3"])
    model = import_model(source, content / "layered-model", "--weight-bits=8")
    return {"body": PLAIN_BODY, "token_ids": compute_reference_tokens(model, PLAIN_BODY)}


def store_requests(station, user):
    """Returns the requests by idempotency key. "STATE/NAME" has the body of the finished NAME."""
    bodies, ids = {}, {}

    def submit_named_request(name):
        bodies[name] = BODIES[name.split("/")[-1]] | {"stream": True, "return_token_ids": True}
        ids[name] = submit_request(user, name, bodies[name])

    def fetch_request(name):
        return user.fetch_json(f"/v1/requests/{ids[name]}")

    for name in BODIES:
        submit_named_request(name)
    events = {name: read_stream_events(user, ids[name]) for name in BODIES}
    throttle_devices(station)
    for name in ("started/plain", "started/call"):
        submit_named_request(name)
        wait_until(lambda name=name: fetch_request(name)["token_ids"], f"{name} has a token")
    station.kill_nodes(station.devices)
    for name in ("cancelled/plain", "queued/plain", "queued/schema", "queued/optional_call"):
        submit_named_request(name)
    user.fetch_json(f"/v1/requests/{ids['cancelled/plain']}", "DELETE")
    return {"bodies": bodies, "events": events, "requests": {n: fetch_request(n) for n in ids}}


def fill_station(directory, station):
    """Returns what the station must still know after an upgrade."""
    admin = station.replicas[0]
    keys = create_keys(directory, admin)
    remove_station(directory)
    member = replace(admin, api_key=keys["member"])
    exclude_devices(station, member)
    return {
        "keys": keys,
        "member_keys": run_cooperative_command(directory, "key", "export"),
        "conversation": hold_conversation(member),
        "exclusions": admin.fetch_json("/v1/status")["exclusions"],
        "passages": fill_library(directory, member),
        "finished_batch": store_finished_batch(member),
        **store_requests(station, member),
        "running_batch_id": create_batch(member),
        "layered_model": create_layered_model(directory.parent, directory),
    }


def write_archive(directory):
    content = directory / "content"
    content.mkdir()
    model = create_model(directory / "llama", content / "model")
    run_command(get_binary_path(), "cooperative", "init", "--directory", content / "cooperative")
    create_station(model, content / STATION)
    with start_station(model, content / STATION, UP_ARGUMENTS) as station:
        (content / "expected.json").write_text(json.dumps(fill_station(content, station)))
    skipped_names = ("*.log", "*.tmp", "fault.json", "cluster.json")
    run_command(
        *("tar", "--create", "--xz", "--sparse", *(f"--exclude={name}" for name in skipped_names)),
        *("--file", get_archive_path(VERSION), "--directory", content, "."),
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
