"""A model, a station directory, a request log and evidence files that commit 3606959 wrote."""

import json
from dataclasses import replace
from pathlib import Path

from make_archive import submit_request

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station


def select_members(document, template):
    return {name: document.get(name) for name in template}


def test_everything_that_the_first_release_stored_opens_whole(tmp_path):
    archive = Path(__file__).with_name("stored.tar.xz")
    run_command("tar", "--extract", "--no-same-owner", "--file", archive, "--directory", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    model, requests = tmp_path / "model", expected["requests"]
    shard_times = {path: path.stat().st_mtime for path in tmp_path.rglob("*.shard")}
    # `codedlm up` overwrites the node's configuration, but a board keeps it.
    run_command(
        get_binary_path(),
        "plan",
        "--config",
        tmp_path / "station/coordinator-0/coordinator.toml",
        "--tokens",
        100,
    )

    with start_station(model, tmp_path / "station") as station:
        admin, user, revoked_user = (
            replace(station.replicas[1], api_key=expected["keys"][name])
            for name in ("admin", "active", "revoked")
        )
        with revoked_user.send_request("GET", "/v1/models") as response:
            assert response.status == 401

        def fetch_request(name):
            return user.fetch_json(f"/v1/requests/{requests[name]['id']}")

        for name in ("finished", "cancelled"):
            assert select_members(fetch_request(name), requests[name]) == requests[name]
            assert submit_request(user, name, expected["body"]) == requests[name]["id"]
        wait_until(lambda: fetch_request("unfinished")["finish_reason"], "the request finishes")
        assert fetch_request("unfinished")["token_ids"] == requests["finished"]["token_ids"]

        assert station.fetch_excluded_devices() == [0, 1]
        exclusions = admin.fetch_json("/v1/status")["exclusions"]
        for exclusion, stored in zip(exclusions, expected["exclusions"], strict=True):
            del stored["replace_command"]
            assert select_members(exclusion, stored) == stored
            path = station.download_evidence(exclusion)
            verdict = run_command(get_binary_path(), "evidence", "verify", path, "--model", model)
            assert stored["summary"] in verdict
    assert len(shard_times) == 54
    assert {path: path.stat().st_mtime for path in shard_times} == shard_times
