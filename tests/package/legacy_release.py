"""Release 0.5.0, which scripts/test-package builds, and a load that spans an upgrade from it."""

import json
import subprocess
from pathlib import Path

from load_tool.station import get_binary_path
from maintenance_load import MaintenanceLoad

LEGACY_VERSION = "0.5.0"
LEGACY_PACKAGE = Path(__file__).parents[2] / "build-released/0813c3b3.deb"
LEGACY_BINARY = LEGACY_PACKAGE.with_suffix(".root") / "usr/bin/codedlm"

END_TOKEN = 256
# With these parameters, random weights write about 30 sevens and then end the answer.
DIGIT_PARAMETERS = {"logit_bias": {ord("7"): 100, END_TOKEN: 50}, "frequency_penalty": 1.5}
INTEGER_FORMAT = {"type": "json_schema", "json_schema": {"schema": {"type": "integer"}}}
SCHEMA = {"type": "object", "properties": {"daily": {"type": "boolean"}}}
TOOLS = [{"type": "function", "function": {"name": "read_gauge", "parameters": SCHEMA}}]


def compute_tokens(program, model, bodies):
    """The program fails if an answer is invalid, and still reports its tokens."""
    command = [program, "reference", "--model", model]
    lines = "".join(json.dumps(body) + "\n" for body in bodies)
    output = subprocess.run(command, input=lines, capture_output=True, text=True).stdout
    return [json.loads(line)["token_ids"] for line in output.splitlines()]


class UpgradeLoad(MaintenanceLoad):
    """Has plain, structured and tool requests. None may be refused, lost or invalid."""

    def make_body(self, client_index):
        body = super().make_body(client_index)
        if body["seed"] % 2 == 0:
            body["user"] = "end user"
        # Each coordinator gets every kind, because `client_index` also selects the first one.
        kind = body["seed"] % 3
        if kind == 0:
            return body
        del body["ignore_eos"]
        if kind == 1:
            return body | DIGIT_PARAMETERS | {"response_format": INTEGER_FORMAT}
        body["messages"] = [{"role": "user", "content": body.pop("prompt")}]
        return body | {"tools": TOOLS, "logit_bias": dict.fromkeys(b"abcdefgh", 100)}

    def check_answers(self, model_directories):
        """An answer equals the reference of the release that has acknowledged its request."""
        [model], bodies = model_directories, [answer.body for answer in self.answers]
        legacy_tokens = compute_tokens(LEGACY_BINARY, model, bodies)
        new_tokens = compute_tokens(get_binary_path(), model, bodies)
        for answer, *expected in zip(self.answers, legacy_tokens, new_tokens, strict=True):
            assert answer.token_ids in expected, answer
            assert "ignore_eos" not in answer.body or expected[0] == expected[1], answer
        stream_errors = [answer.errors for answer in self.answers if answer.is_resumed]
        assert not stream_errors, stream_errors
        self.print_summary()
