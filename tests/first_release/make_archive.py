"""Writes stored.tar.xz with the programs of commit 3606959. Run it only to extend the archive:

CODEDLM_BINARY=RELEASE/build/bin/codedlm PYTHONPATH=tools:tests \
    .venv/bin/python tests/first_release/make_archive.py

The archive's private keys belong to this test station on loopback, and never expire.
"""

import itertools
import json
import re
import shutil
import tempfile
from dataclasses import replace
from pathlib import Path

from load_tool.processes import wait_until
from load_tool.station import run_command, start_station
from model_import.checkpoints import import_model, write_checkpoint

UP_ARGUMENTS = (
    *("--devices", 6, "-k", 2, "-f", 2, "--faulty-devices", "--resident-cache-bytes", 0),
    *("--coordinator-option", "min_split_weight_count=1", "model_directory=../../model"),
)
# `codedlm up` picks ports from 10000 on, so no other test's station takes these.
FIRST_PORT = 9620
LIE_SCOPE_BY_DEVICE = {0: "prefill", 1: "attention"}


def create_station(model, directory):
    with start_station(model, directory, UP_ARGUMENTS) as station:
        pass
    for node in station.nodes:
        shutil.rmtree(node.data_directory)
    path, ports = directory / "station.toml", itertools.count(FIRST_PORT)
    path.write_text(re.sub(r"(?<=_port = )\d+", lambda _: str(next(ports)), path.read_text()))


def submit_request(client, idempotency_key, body):
    headers = {"Idempotency-Key": idempotency_key}
    with client.send_request("POST", "/v1/completions", body, headers) as response:
        assert response.status == 200
        return response.headers["X-Request-Id"]


def fill_station(station):
    """Returns what the station must still know after an upgrade."""
    admin = station.replicas[0]
    keys = {
        user: admin.fetch_json("/v1/keys", "POST", {"user": user})["key"]
        for user in ("active", "revoked")
    }
    admin.fetch_json("/v1/keys/revoked", "DELETE")
    user = replace(admin, api_key=keys["active"])
    body = {
        "prompt": "Wheat rust. " * 12,
        "max_tokens": 100,
        "seed": 7,
        "temperature": 0.8,
        "top_p": 0.9,
        "stop": ["blight"],
        "ignore_eos": True,
    }
    for device_id, scope in LIE_SCOPE_BY_DEVICE.items():
        lie = {"mode": "off_by_one", "scope": scope, "probability": 1.0, "seed": 1}
        station.set_device_fault(station.devices[device_id], "lie", lie)
    while len(station.fetch_excluded_devices()) < len(LIE_SCOPE_BY_DEVICE):
        user.fetch_json("/v1/completions", "POST", body)
    body["stream"] = True
    ids = {"finished": submit_request(user, "finished", body)}
    user.fetch_text(f"/v1/requests/{ids['finished']}/stream")
    wait_until(
        lambda: len(list(station.directory.rglob("*.evidence"))) == 3 * len(LIE_SCOPE_BY_DEVICE),
        "every coordinator has the evidence",
    )
    station.kill_nodes(station.devices)
    ids |= {name: submit_request(user, name, body) for name in ("cancelled", "unfinished")}
    user.fetch_json(f"/v1/requests/{ids['cancelled']}", "DELETE")
    return {
        "keys": keys | {"admin": admin.api_key},
        "body": body,
        "requests": {name: user.fetch_json(f"/v1/requests/{ids[name]}") for name in ids},
        "exclusions": admin.fetch_json("/v1/status")["exclusions"],
    }


def write_archive(directory):
    content = directory / "content"
    content.mkdir()
    model = import_model(write_checkpoint(directory / "llama"), content / "model")
    create_station(model, content / "station")
    with start_station(model, content / "station", UP_ARGUMENTS) as station:
        (content / "expected.json").write_text(json.dumps(fill_station(station)))
    skipped_names = ("*.log", "*.tmp", "fault.json", "cluster.json")
    run_command(
        *("tar", "--create", "--xz", "--sparse", *(f"--exclude={name}" for name in skipped_names)),
        *("--file", Path(__file__).with_name("stored.tar.xz"), "--directory", content, "."),
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
