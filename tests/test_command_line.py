"""A command gets its arguments as the user typed them, and fails if its output is lost."""

import json
import subprocess

import pytest

from load_tool.station import get_binary_path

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


def test_name_in_brackets_revokes_no_other_key(run_client):
    assert run_client("key", "create", "ada").returncode == 0
    assert '"[ada,bo]"' in run_client("key", "revoke", "[ada,bo]").stderr
    assert "revoked" not in run_client("key", "list").stdout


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
