"""A home station gets `keep_prompts_local` while one of its answers is at a peer."""

import json
from contextlib import suppress
from pathlib import Path

import pytest

from api_support import start_proxy
from cooperative_support import connect_member, cut_power, restore_power, start_cooperative
from load_tool.api_client import read_server_events
from load_tool.errors import LoadToolError
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

pytestmark = pytest.mark.xdist_group("kept-prompts")

MESSAGES = [{"role": "user", "content": "Will it freeze?"}]
REQUEST = {"model": "any", "messages": MESSAGES, "extra_body": {"ignore_eos": True}}
SLOW_DEVICE = {"stall_probability": 1, "stall_min_ms": 3, "stall_max_ms": 3}


def restart_with_kept_prompts(station):
    config_file = Path(station.coordinators[0].entry["command"][-1])
    config_file.write_text("keep_prompts_local = true\n" + config_file.read_text())
    restore_power(station)


def list_resumption_updates(client, request_id):
    headers = {"X-Continuation": "1", "Last-Event-ID": "3"}
    with client.send_request("GET", f"/v1/requests/{request_id}/stream", None, headers) as response:
        assert response.status == 200
        comments = [event.comment or "" for event in read_server_events(response)]
    return [comment for comment in comments if comment.startswith(("continuation ", "resumed "))]


@pytest.fixture(scope="module")
def moved_answer(tiny_model, tmp_path_factory):
    """Yields once the proxy has the peer list of the restarted home station."""
    directory = tmp_path_factory.mktemp("kept")
    options_by_name = {
        "north": ("--faulty-devices", "--coordinator-option", "min_local_job_count=8"),
        "south": (),
    }
    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        start_cooperative(tiny_model, directory / "cooperative", options_by_name) as started,
    ):
        (north, south), key = started
        monkeypatch.setenv("XDG_CACHE_HOME", str(directory / "cache"))
        north.set_device_fault(north.devices[0], "throttle", SLOW_DEVICE)
        with start_proxy(connect_member(north, key), "--retry-seconds=3") as proxy:
            [peer_list_file] = (directory / "cache/codedlm").iterdir()
            stream = proxy.chat.completions.create(**REQUEST, max_tokens=120, stream=True)
            chunks = [next(stream) for _ in range(10)]
            cut_power(north)
            chunks += stream
            assert chunks[-1].computed_at == ["north", "south"]
            restart_with_kept_prompts(north)
            wait_until(lambda: not peer_list_file.exists(), "the proxy has the new peer list")
            yield connect_member(north, key), connect_member(south, key), proxy, chunks[0].id


def test_peer_gets_no_further_prompt_or_token(moved_answer):
    home, peer, proxy, request_id = moved_answer
    assert not any("ticket" in update for update in list_resumption_updates(home, request_id))
    assert home.fetch_json(f"/v1/requests/{request_id}")["computed_at"] == ["north"]
    assert proxy.chat.completions.create(**REQUEST, max_tokens=4).computed_at == ["north"]
    assert [request["id"] for request in peer.fetch_json("/v1/requests")["data"]] == [request_id]


def test_proxy_reads_the_record_at_a_read_only_peer(moved_answer):
    _, _, proxy, request_id = moved_answer
    assert proxy.get(f"/requests/{request_id}", cast_to=object)["computed_at"] == ["north", "south"]


def test_resumption_at_home_has_tokens_to_compare(moved_answer):
    home, peer, _, request_id = moved_answer
    [update] = list_resumption_updates(home, request_id)
    token_ids = json.loads(update.removeprefix("resumed "))["token_ids"]
    assert len(token_ids) >= 3
    assert token_ids == peer.fetch_json(f"/v1/requests/{request_id}")["token_ids"][: len(token_ids)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the saved peer list is outdated")
def test_client_with_an_earlier_peer_list_sends_no_prompt(tiny_model, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    options_by_name = {"north": (), "south": ()}
    with start_cooperative(tiny_model, tmp_path / "cooperative", options_by_name) as started:
        (north, south), key = started
        command = [get_binary_path(), "ask", "--url", north.replicas[0].url, "--api-key", key]
        command += ["--max-tokens=4", "--retry-seconds=3", "Will it freeze?"]
        run_command(*command)
        cut_power(north)
        restart_with_kept_prompts(north)
        cut_power(north)
        with suppress(LoadToolError):
            run_command(*command)
        assert connect_member(south, key).fetch_json("/v1/requests")["data"] == []
