"""The package's codedlm-tune-board, on a fake sysfs tree and with a fake ethtool."""

import os
import subprocess
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "packaging/codedlm-tune-board"
FAKE_ETHTOOL = """#!/bin/sh
case "$1 $2" in
"--show-eee eth0" | "--show-eee veth0") echo "EEE status: enabled - active" ;;
"--show-eee eth1") echo "EEE status: disabled" ;;
"--show-eee "*) exit 1 ;;
*) echo "$@" >>"$0.log" ;;
esac
"""


@pytest.fixture
def tune_board(tmp_path):
    (tmp_path / "state").mkdir()
    (tmp_path / "ethtool").write_text(FAKE_ETHTOOL)
    (tmp_path / "ethtool").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}

    def run_script(action):
        command = [SCRIPT_PATH, action, tmp_path / "state", tmp_path / "sys"]
        return subprocess.run(command, env=environment).returncode

    return run_script


def test_every_cluster_is_held_at_its_highest_frequency_until_the_stop(tune_board, tmp_path):
    paths = [tmp_path / f"sys/devices/system/cpu/cpufreq/policy{n}/scaling_governor" for n in "04"]
    for path, governor in zip(paths, ("ondemand\n", "schedutil\n"), strict=True):
        path.parent.mkdir(parents=True)
        path.write_text(governor)
    for _ in range(2):
        assert tune_board("start") == 0
        assert [path.read_text() for path in paths] == ["performance\n"] * 2
    assert tune_board("stop") == 0
    assert [path.read_text() for path in paths] == ["ondemand\n", "schedutil\n"]


def test_only_a_physical_port_with_energy_efficient_ethernet_is_changed(tune_board, tmp_path):
    for name in ("eth0/device", "eth1/device", "wlan0/device", "veth0"):
        (tmp_path / "sys/class/net" / name).mkdir(parents=True)
    assert tune_board("start") == 0
    assert tune_board("stop") == 0
    assert (tmp_path / "ethtool.log").read_text() == "--set-eee eth0 eee off\n"


def test_a_machine_without_frequency_scaling_is_no_error(tune_board):
    assert [tune_board(action) for action in ("start", "stop", "restart")] == [0, 0, 2]
