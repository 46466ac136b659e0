"""The operator's system prompt and notice, and what `ask` says about an answer."""

import json
import subprocess

from api_support import compute_reference_tokens
from load_tool.station import get_binary_path

SYSTEM_PROMPT = "Never state a dose."
NOTICE = "Ask the agronomist on duty before spraying."


def test_ask_uses_the_system_prompt_and_prints_every_notice(launch_station, tiny_model):
    station = launch_station(
        *("--coordinator-option", f"system_prompt={SYSTEM_PROMPT}"),
        *("--coordinator-option", f"notice={NOTICE}"),
    )
    command = [get_binary_path(), "ask", "--directory", station.directory, "--json", "--seed=1"]
    ask = subprocess.run(
        [*command, "--ignore-eos", "--max-tokens=9", "Hi"], capture_output=True, text=True
    )
    assert ask.returncode == 0, ask.stderr
    messages = [{"role": "system", "content": SYSTEM_PROMPT}, {"role": "user", "content": "Hi"}]
    body = {"messages": messages, "seed": 1, "max_tokens": 9, "ignore_eos": True}
    assert json.loads(ask.stdout)["token_ids"] == compute_reference_tokens(tiny_model, body)
    for expected_text in ["is cut off", "not the content", NOTICE]:
        assert expected_text in ask.stderr
