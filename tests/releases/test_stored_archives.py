"""Everything that a release stored opens whole. Each archive is upgraded by a stop and a start."""

import json
from dataclasses import replace

import pytest
from archive_support import (
    STATION,
    connect_sdk,
    get_archive_path,
    read_stream_events,
    run_cooperative_command,
    search_library,
    submit_request,
)
from playwright.sync_api import expect

from api_support import call_api, compute_reference_tokens
from audit_support import run_verify
from boards.board_network import open_board_network, requires_root
from load_tool.processes import wait_until
from load_tool.station import Station, get_binary_path, run_command, start_station
from pages.page_support import open_page

COOPERATIVE_VERSIONS = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"]


def extract_archive(version, directory):
    """Returns the archive's expected.json."""
    archive = get_archive_path(version)
    run_command("tar", "--extract", "--no-same-owner", "--file", archive, "--directory", directory)
    return json.loads((directory / "expected.json").read_text())


def select_members(document, template):
    """Removes the members that `template` lacks, because a later release may add some."""
    if isinstance(document, dict) and isinstance(template, dict):
        return {name: select_members(document.get(name), template[name]) for name in template}
    if isinstance(document, list) and isinstance(template, list) and len(document) == len(template):
        return list(map(select_members, document, template))
    return document


def fetch_key_status(replica, key):
    return call_api(replace(replica, api_key=key), "GET", "/v1/models").status


def check_keys(replica, keys):
    expected = {name: 401 if name.startswith("revoked") else 200 for name in keys}
    assert {name: fetch_key_status(replica, key) for name, key in keys.items()} == expected


def check_requests(user, expected):
    requests = expected["requests"]
    for name, stored in requests.items():
        assert submit_request(user, name, expected["bodies"][name]) == stored["id"], name
        events = read_stream_events(user, stored["id"])
        request = user.fetch_json(f"/v1/requests/{stored['id']}")
        if stored["state"] not in ("queued", "running"):
            assert select_members(request, stored) == stored, name
            stored_events = expected["events"].get(name, events)
            assert select_members(events, stored_events) == stored_events, name
        elif request["state"] == "refused" and "token_grammar" in stored.get("request", {}):
            assert "submit it again" in request["error"]["message"], name
            assert request["token_ids"] == stored["token_ids"], name
        else:
            finished = requests["finished" if name == "unfinished" else name.split("/")[-1]]
            for member in ("state", "finish_reason", "token_ids", "text"):
                assert request[member] == finished[member], name


def check_exclusions(station, model, stored_exclusions):
    assert station.fetch_excluded_devices() == [0, 1]
    exclusions = station.replicas[0].fetch_json("/v1/status")["exclusions"]
    for exclusion, stored in zip(exclusions, stored_exclusions, strict=True):
        del stored["replace_command"]
        assert select_members(exclusion, stored) == stored
        path = station.download_evidence(exclusion)
        verdict = run_command(get_binary_path(), "evidence", "verify", path, "--model", model)
        assert stored["summary"] in verdict


def check_station(station, model, expected, user_key):
    """Returns the client with `user_key`, which has submitted the requests."""
    for replica in station.replicas:
        wait_until(
            lambda replica=replica: replica.fetch_json("/v1/status")["cluster_version"] == 6,
            "the migrations are complete",
        )
        check_keys(replica, expected["keys"])
    assert list(station.directory.glob("coordinator-*/data/store-before-version-6.json"))
    user = replace(station.replicas[1], api_key=user_key)
    check_requests(user, expected)
    check_exclusions(station, model, expected["exclusions"])
    return user


def read_shard_times(directory):
    return {path: path.stat().st_mtime for path in directory.rglob("*.shard")}


def plan_stored_configuration(station_directory):
    """`codedlm up` overwrites a node's configuration, but a board keeps it."""
    config_path = station_directory / "coordinator-0/coordinator.toml"
    run_command(get_binary_path(), "plan", "--config", config_path, "--tokens", 100)


def test_everything_that_the_first_release_stored_opens_whole(tmp_path):
    expected = extract_archive("0.1.0", tmp_path)
    requests = expected["requests"]
    expected |= {"bodies": dict.fromkeys(requests, expected["body"]), "events": {}}
    shard_times = read_shard_times(tmp_path)
    plan_stored_configuration(tmp_path / "station")
    with start_station(tmp_path / "model", tmp_path / "station") as station:
        check_station(station, tmp_path / "model", expected, expected["keys"]["active"])
    assert len(shard_times) == 54
    assert read_shard_times(tmp_path) == shard_times


def check_conversation(page, user, conversation):
    page.goto(f"{user.url}/healthz")
    page.evaluate("(items) => Object.assign(localStorage, items)", conversation["storage"])
    open_page(page, user)
    expect(page.locator(".answer-text")).to_have_text(conversation["answers"])


def read_answer_texts(output):
    lines = map(json.loads, output.splitlines())
    return [line["response"]["body"]["choices"][0]["text"] for line in lines]


def check_batches(user, expected):
    client, finished = connect_sdk(user), expected["finished_batch"]
    assert user.fetch_json(f"/v1/batches/{finished['object']['id']}") == finished["object"]
    assert client.files.content(finished["object"]["output_file_id"]).text == finished["output"]
    path = f"/v1/batches/{expected['running_batch_id']}"
    wait_until(lambda: user.fetch_json(path)["status"] == "completed", "the batch is complete")
    output = client.files.content(user.fetch_json(path)["output_file_id"]).text
    assert read_answer_texts(output) == read_answer_texts(finished["output"])


def check_data_since_0_5_0(directory, user, expected):
    check_batches(user, expected)
    for query, passages in expected["passages"].items():
        assert passages
        assert select_members(search_library(user, query), passages) == passages
    verification = run_verify(expected["conversation"]["export"], directory / "model", directory)
    assert verification.returncode == 0, verification.stderr
    stored = expected["layered_model"]
    assert (
        compute_reference_tokens(directory / "layered-model", stored["body"]) == stored["token_ids"]
    )


def check_cooperative(directory, replica, expected):
    keys = expected["keys"]
    run_cooperative_command(directory, "cooperative", "sync")
    assert run_cooperative_command(directory, "key", "export") == expected["member_keys"]
    assert replica.fetch_json("/v1/status")["peers"] == []
    check_keys(replica, keys)
    run_cooperative_command(directory, "key", "revoke", "José García")
    keys["revoked_later"] = keys.pop("reissued")
    keys["new"] = run_cooperative_command(directory, "key", "create", "José García")
    wait_until(lambda: fetch_key_status(replica, keys["revoked_later"]) == 401, "it is revoked")
    check_keys(replica, keys)


@pytest.mark.parametrize("version", COOPERATIVE_VERSIONS)
def test_everything_that_a_release_stored_opens_whole(tmp_path, page, version):
    expected = extract_archive(version, tmp_path)
    if version == "0.2.0":  # The changelog has this upgrade note.
        for event in expected["events"]["chat"] + expected["events"]["schema"]:
            if not event["choices"][0]["delta"].get("content"):
                del event["choices"][0]["logprobs"]
    shard_times = read_shard_times(tmp_path)
    plan_stored_configuration(tmp_path / STATION)
    with start_station(tmp_path / "model", tmp_path / STATION) as station:
        member = check_station(station, tmp_path / "model", expected, expected["keys"]["member"])
        check_conversation(page, member, expected["conversation"])
        if "finished_batch" in expected:
            check_data_since_0_5_0(tmp_path, member, expected)
        check_cooperative(tmp_path, station.replicas[0], expected)
    assert len(shard_times) == 54
    assert read_shard_times(tmp_path) == shard_times


@requires_root
@pytest.mark.parametrize("version", COOPERATIVE_VERSIONS)
def test_stored_join_file_and_cooperative_set_up_a_new_station(tmp_path, version):
    expected = extract_archive(version, tmp_path)
    model = (tmp_path / "model").rename(tmp_path / "stored-model")
    directory = ("--directory", "cooperative/stations/west")
    with open_board_network(tmp_path, model) as network:
        network.run_codedlm(
            *("init", *directory, "--coordinator", "192.168.1.10", "--allow-unsafe-layout"),
            *("--devices", 1, "-k", 1, "-f", 0, "--coordinator-option", f"model_directory={model}"),
        )
        network.add_board("secured", "192.168.1.10").switch_on()
        network.add_board("device").switch_on()
        network.run_codedlm("station", "setup", "--yes", *directory)
        admin_key = (tmp_path / directory[1] / "authority/api-key").read_text().strip()
        ca_file = tmp_path / "cooperative/root-ca.pem"
        [replica] = Station(["https://192.168.1.10:8443"], admin_key, ca_file).replicas
        network.wait_for_states(client=replica)
        network.check_answer(replace(replica, api_key=expected["keys"]["member"]))
        for name in ("revoked_by_name", "revoked_by_key"):
            assert fetch_key_status(replica, expected["keys"][name]) == 401
