"""Steps that the tests of audits share."""

import json
import subprocess

from load_tool.processes import wait_until
from load_tool.station import get_binary_path

PROMPT_MISMATCH = "its question, its documents or the turns before it differ from its receipt"


def run_verify(document, model, directory, *arguments):
    path = directory / "receipt.json"
    path.write_text(document if isinstance(document, str) else json.dumps(document))
    command = [get_binary_path(), "verify", path, "--model", model, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def restart_coordinator(station, coordinator_id, command=None):
    node = station.coordinators[coordinator_id]
    station.kill_nodes([node], with_store_members=True)
    node.entry["command"] = command or node.entry["command"]
    station.start_node(node)
    wait_until(lambda: station.has_joined(node), "the coordinator has joined")


def start_miscomputing(station, coordinator_id, kind):
    program = str(get_binary_path().with_name("codedlm-faulty-coordinator"))
    arguments = station.coordinators[coordinator_id].entry["command"][1:]
    restart_coordinator(station, coordinator_id, [program, "--miscompute", kind, *arguments])
    wait_until(
        lambda: all(
            coordinator["state"] == "ready"
            for status in station.fetch_statuses()
            for coordinator in status["coordinators"]
        ),
        "all coordinators are ready",
    )
