"""Runs the commands of docs/guide/cooperative.md on three stations in network namespaces."""

import csv
import json
import os
import re
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command
from station_checks import needs_root

GUIDE = (Path(__file__).parents[2] / "docs/guide/cooperative.md").read_text()
SUBNETS = {"north": "10.1.0", "south": "10.2.0", "east": "10.3.0"}
DEVICE_COUNT = 2


def get_guide_blocks(heading):
    section = GUIDE.split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```\w+\n(.*?)\n```", section, re.DOTALL)


class Cooperative:
    """The operator is in the namespace "office", whose bridge connects the stations."""

    def __init__(self, directory, model, stack):
        self.directory, self._model, self._stack = directory, model, stack
        self.processes = {}
        for site in ("office", *SUBNETS):
            run_command("ip", "netns", "add", self.get_namespace(site))
            stack.callback(run_command, "ip", "netns", "delete", self.get_namespace(site))
        self.run_script("ip link add br0 up type bridge; ip address add 10.0.0.1/8 dev br0")
        for site, subnet in SUBNETS.items():
            peer = f"peer name eth0 netns {self.get_namespace(site)}"
            self.run_script(f"ip link add name {site} up master br0 type veth {peer}")
            self.run_script("ip link set lo up; ip link set eth0 up", site)
            for host in (10, 11, 12):
                self.run_script(f"ip address add {subnet}.{host}/8 dev eth0", site)

    @staticmethod
    def get_namespace(site):
        return f"codedlm-guide-{os.getpid()}-{site}"

    def start_script(self, script, site, output=subprocess.PIPE):
        return subprocess.Popen(
            ["ip", "netns", "exec", self.get_namespace(site), "sh", "-ec", script],
            cwd=self.directory,
            env=os.environ | {"PATH": f"{get_binary_path().resolve().parent}:{os.environ['PATH']}"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            errors="replace",
        )

    def try_script(self, script, site="office"):
        process = self.start_script(script, site)
        output = process.communicate()[0]
        return process.returncode, output

    def run_script(self, script, site="office"):
        exit_code, output = self.try_script(script, site)
        assert exit_code == 0, output
        return output

    def initialize_station(self, site, directory):
        """Runs the guide's command with this site's addresses, and with a small layout."""
        command = get_guide_blocks("Add a station")[0].replace("10.1.0", SUBNETS[site])
        self.run_script(
            command.replace("cooperative/stations/north", directory).replace(
                "--boards 14", f"--boards {3 + DEVICE_COUNT} -f 0 --allow-unsafe-layout"
            )
            + " --device-option data_directory=data"
            + f" thread_count=1 --coordinator-option model_directory={self._model}"
            + " thread_count=1"
        )

    def start_node(self, site, directory, role, index):
        """Copies the node's directory to its board, and starts or restarts the node there."""
        if previous_process := self.processes.get((site, role, index)):
            previous_process.terminate()
            previous_process.wait()
        board = self.directory / f"board-{site}-{role}-{index}"
        self.run_script(f"cp -rT {directory}/{role}-{index} {board}")
        config_file = board / f"{role}.toml"
        if role == "coordinator":  # The three share a namespace and a file system.
            text = re.sub(
                r"data_directory = .*", "data_directory = 'data'", config_file.read_text()
            )
            config_file.write_text(f"listen_address = '{SUBNETS[site]}.{10 + index}'\n{text}")
        with (board / "node.log").open("a") as log:
            process = self.start_script(f"exec codedlm {role} --config {config_file}", site, log)
        self.processes[site, role, index] = self._stack.enter_context(process)
        self._stack.callback(process.kill)

    def start_station(self, site, directory):
        self.initialize_station(site, directory)
        for role, node_count in (("coordinator", 3), ("device", DEVICE_COUNT)):
            for index in range(node_count):
                self.start_node(site, directory, role, index)
        self.wait_until_ready(site, directory)

    def fetch_status(self, site, directory=None):
        directory = directory or f"cooperative/stations/{site}"
        exit_code, output = self.try_script(f"codedlm status --json --directory {directory}", site)
        return json.loads(output) if exit_code == 0 else {"coordinators": [], "peers": []}

    def wait_until_ready(self, site, directory):
        def list_states():
            return [node["state"] for node in self.fetch_status(site, directory)["coordinators"]]

        wait_until(lambda: list_states() == ["ready"] * 3, f"{site} is ready")

    def wait_for_peers(self, site, expected_names):
        def get_peer_states():
            return {peer["name"]: peer["state"] for peer in self.fetch_status(site)["peers"]}

        expected = dict.fromkeys(expected_names, "ready")
        wait_until(lambda: get_peer_states() == expected, f"{site} has the peers {expected}")

    def make_ask_command(self, site, key, coordinator_id=0):
        return (
            f"exec codedlm ask --url https://{SUBNETS[site]}.{10 + coordinator_id}:8443"
            " --ca-file cooperative/root-ca.pem"
            f" --api-key {key} --max-tokens 8 --seed 1 Maize"
        )

    def is_key_accepted(self, site, key, coordinator_id=0):
        exit_code, output = self.try_script(self.make_ask_command(site, key, coordinator_id), site)
        assert exit_code == 0 or "HTTP 401" in output, output
        return exit_code == 0


@pytest.fixture
def cooperative(tiny_model, tmp_path):
    with ExitStack() as stack:
        yield Cooperative(tmp_path, tiny_model, stack)


def set_up_stations(cooperative):
    """Creates north and south, and adopts east. Returns a key that east had before."""
    sync_command = get_guide_blocks("Add a station")[1]
    cooperative.run_script(get_guide_blocks("Create the cooperative")[0])
    for site in ("north", "south"):
        cooperative.start_station(site, f"cooperative/stations/{site}")
        cooperative.run_script(sync_command)

    cooperative.start_station("east", "station")
    station_key = cooperative.run_script("codedlm key create li --directory station").strip()
    cooperative.run_script(get_guide_blocks("Adopt an existing station")[0])
    for index in range(3):
        cooperative.start_node("east", "cooperative/stations/east", "coordinator", index)
        cooperative.wait_until_ready("east", "cooperative/stations/east")
    assert "3 of 3 stations" in cooperative.run_script(sync_command)
    for site in SUBNETS:
        cooperative.wait_for_peers(site, SUBNETS.keys() - {site})
    return station_key


@needs_root
def test_one_key_works_on_three_stations_and_is_revoked_on_all_with_one_cut_off(cooperative):
    station_key = set_up_stations(cooperative)
    cooperative.run_script("ip link set south down")
    member_list, import_command, create_command = get_guide_blocks("Create keys")[:3]
    (cooperative.directory / "members.csv").write_text(member_list)
    cooperative.run_script(import_command)
    with (cooperative.directory / "keys.csv").open(encoding="utf-8-sig") as file:
        keys = {row["name"]: row["key"] for row in csv.DictReader(file)}
    key = keys["José García"]
    assert all(cooperative.is_key_accepted(site, key) for site in SUBNETS)

    # With paused devices, a request at south stays active until the revocation arrives.
    devices = [cooperative.processes["south", "device", slot] for slot in range(DEVICE_COUNT)]
    all_devices = [process for name, process in cooperative.processes.items() if "device" in name]
    for device in devices:
        device.send_signal(signal.SIGSTOP)
    with cooperative.start_script(cooperative.make_ask_command("south", key), "south") as client:
        list_command = "codedlm request list --directory cooperative/stations/south"
        wait_until(
            lambda: "José García#" in cooperative.run_script(list_command, "south"),
            "south has the active request",
        )
        report = cooperative.run_script(get_guide_blocks("Revoke a key")[0])
        assert "2 of 3 stations" in report
        assert "Pending at south" in report
        for site in ("north", "east"):
            assert not any(cooperative.is_key_accepted(site, key, index) for index in range(3))
        assert client.poll() is None

        for device in all_devices:  # Otherwise a peer could finish the request first.
            device.send_signal(signal.SIGSTOP)
        cooperative.run_script("ip link set south up")
        assert "its API key was revoked" in client.communicate(timeout=60)[0]
    for device in all_devices:
        device.send_signal(signal.SIGCONT)
    assert not any(cooperative.is_key_accepted("south", key, index) for index in range(3))

    new_key = cooperative.run_script(create_command).strip()
    for other_key in (keys["Ana O'Neil"], new_key):
        assert all(cooperative.is_key_accepted(site, other_key) for site in SUBNETS)
    assert [site for site in SUBNETS if cooperative.is_key_accepted(site, station_key)] == ["east"]

    cooperative.run_script("cp cooperative/registry backup")
    cooperative.run_script("echo y | " + get_guide_blocks("Remove a station")[0])
    cooperative.wait_for_peers("north", {"east"})
    assert not any(cooperative.is_key_accepted("south", new_key, index) for index in range(3))
    report = cooperative.run_script(
        "cp backup cooperative/registry; codedlm cooperative renew --cooperative cooperative"
    )
    assert re.findall(r"(\w+) +\d +valid until", report) == ["east"] * 3 + ["north"] * 3
    _, report = cooperative.try_script(
        "cd cooperative; mv stations/south stations/old; codedlm cooperative renew --cooperative ."
    )
    assert report.count("NOT RENEWED: the cooperative's registry does not list station old") == 3
    assert all(process.poll() is None for process in cooperative.processes.values())
