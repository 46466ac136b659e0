"""A command gets its arguments as the user typed them, and fails if its output is lost."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from load_tool.errors import LoadToolError
from load_tool.station import get_binary_path, run_command

pytestmark = pytest.mark.xdist_group("command_line")


@pytest.fixture
def run_client(shared_station):
    def run(*arguments, stdout=subprocess.PIPE):
        command = [get_binary_path(), *arguments, "--directory", shared_station.directory]
        return subprocess.run(command, stdout=stdout, stderr=subprocess.PIPE, text=True)

    return run


@pytest.mark.parametrize(
    "words",
    [["[Field 12] Is 1,500 kg right for 2,5 ha? [urgent]"], ["Add", "[1,2]", "[]", "[[3]]"]],
)
def test_brackets_and_commas_reach_the_model(run_client, words):
    result = run_client("ask", "--raw", "--json", "--max-tokens=1", "--stop=[a,b]", *words)
    request = json.loads(result.stdout)["request"]
    assert bytes(token for token in request["prompt"] if token < 256).decode() == " ".join(words)
    assert request["stop"] == ["[a,b]"]


@pytest.mark.parametrize("option", ["--system=", "--top-p=1"])
def test_empty_value_and_parser_tokens_take_no_word_of_the_question(run_client, option):
    result = run_client("ask", "--json", "--max-tokens=1", option, "Never", "status", "x=", "++")
    prompt = bytes(token for token in json.loads(result.stdout)["request"]["prompt"] if token < 256)
    assert b"user: Never status x= ++" in prompt


@pytest.mark.parametrize("option", ["--system", "--stop"])
def test_option_that_is_not_utf8_is_refused(run_client, option):
    result = run_client("ask", option, "5 µg".encode("latin-1"), "Dose?")
    assert result.returncode == 1
    assert f"{option} is not valid UTF-8" in result.stderr


def test_name_in_brackets_revokes_no_other_key(run_client):
    assert run_client("key", "create", "ada").returncode == 0
    assert '"[ada,bo]"' in run_client("key", "revoke", "[ada,bo]").stderr
    assert "revoked" not in run_client("key", "list").stdout


def test_options_outrank_the_variables_of_another_station(run_client, monkeypatch, tmp_path):
    monkeypatch.setenv("CODEDLM_URL", "http://127.0.0.1:1")
    monkeypatch.setenv("CODEDLM_API_KEY", "another-key")
    monkeypatch.setenv("CODEDLM_COOPERATIVE", str(tmp_path))
    assert run_client("key", "list").returncode == 0
    assert "both a cooperative and a" in run_client("key", "list", "--cooperative", tmp_path).stderr
    with pytest.raises(LoadToolError, match="both a cooperative and a station"):
        run_command(get_binary_path(), "key", "list")
    with pytest.raises(LoadToolError, match=str(tmp_path)):
        run_command(get_binary_path(), "key", "list", "--cooperative", tmp_path)


def test_documented_replay_keeps_a_large_seed(run_client, shared_station, tiny_model):
    result = run_client("ask", "--json", "--seed", str(2**60 + 1), "--temperature=1", "Hi")
    record, replica = json.loads(result.stdout), shared_station.replicas[0]
    page = (Path(__file__).parents[2] / "docs/reference/parameters.md").read_text()
    [pipeline] = re.findall(r"^curl .*/v1/requests/\$ID\" \|([^`]*)```", page, flags=re.MULTILINE)
    pipeline = pipeline.replace("MODEL_DIR", str(tiny_model))
    pipeline = pipeline.replace("codedlm", str(get_binary_path()))
    stored_text = replica.fetch_text(f"/v1/requests/{record['id']}")
    replay = run_command("sh", "-c", pipeline, input_text=stored_text)
    assert json.loads(replay)["token_ids"] == record["token_ids"]


def test_leading_zero_does_not_make_a_number_octal(run_client):
    result = run_client("ask", "--json", "--seed", "010", "--max-tokens", "09", "Hi")
    request = json.loads(result.stdout)["request"]
    assert (request["seed"], request["max_tokens"]) == (10, 9)


@pytest.mark.parametrize(
    "arguments",
    [
        ["drain", "--device", ""],
        ["replace", "--coordinator", ""],
        ["board", "reinstate", "--device", "0x1"],
        ["ask", "Hi", "--seed", "-1"],
        ["ask", "Hi", "--seed", str(2**64)],
        ["ask", "Hi", "--temperature", ""],
        ["ask", "Hi", "--temperature", "nan"],
    ],
)
def test_value_that_is_no_decimal_number_is_refused(run_client, arguments):
    result = run_client(*arguments)
    assert result.returncode != 0
    assert f"{arguments[-2]}: expected a" in result.stderr


@pytest.mark.parametrize(
    "arguments", [["ask", "--json", "--max-tokens=1", "Hi"], ["key", "create", "cy"], ["status"]]
)
def test_command_fails_if_it_cannot_write_its_output(run_client, arguments):
    with open("/dev/full", "w") as full_device:
        result = run_client(*arguments, stdout=full_device)
    assert result.returncode == 1
    assert "a write to standard output failed" in result.stderr


def test_key_that_cannot_be_written_is_revoked(run_client):
    with open("/dev/full", "w") as full_device:
        assert "was revoked" in run_client("key", "create", "dee", stdout=full_device).stderr
    assert run_client("key", "create", "dee").stdout.startswith("cdlm-user-")


@pytest.mark.parametrize("is_ask", [True, False], ids=["ask", "tokenize"])
def test_command_fails_if_it_cannot_read_its_whole_input(shared_station, tiny_model, is_ask):
    arguments = (
        ["ask", "--max-tokens=1", "--directory", shared_station.directory]
        if is_ask
        else ["model", "tokenize", "--model", tiny_model]
    )
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with open(read_descriptor) as reader, open(write_descriptor, "w") as writer:
        print('{"prompt": "Apply 2"}', file=writer, flush=True)
        result = subprocess.run(
            [get_binary_path(), *arguments], stdin=reader, capture_output=True, text=True
        )
    assert result.returncode == 1
    assert "a read of standard input failed" in result.stderr
