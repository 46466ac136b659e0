"""codedlm-install-node, with its destination in a temporary directory and without systemd."""

import os
import subprocess
from pathlib import Path

from load_tool.station import get_binary_path, run_command

SCRIPT = Path(__file__).parents[2] / "packaging/codedlm-install-node"
# The package's users and units do not exist here.
STUBS = """
id() { echo 0; }
systemctl() { :; }
install() {
  arguments=
  while [ $# -gt 0 ]; do
    case $1 in -o | -g) shift ;; *) arguments="$arguments $1" ;; esac
    shift
  done
  command install $arguments
}
"""


def test_node_keeps_no_file_of_a_former_station(tmp_path):
    script = STUBS + SCRIPT.read_text().replace("/etc/codedlm", str(tmp_path / "etc"))
    run_command(get_binary_path(), "cooperative", "init", "--directory", tmp_path / "cooperative")
    destination = tmp_path / "etc/coordinator"
    for station in ("cooperative/stations/north", "other"):
        run_command(
            *(get_binary_path(), "init", "--directory", tmp_path / station),
            *("--coordinator", "192.168.1.10,192.168.1.11,192.168.1.12"),
        )
        source = tmp_path / station / "coordinator-0"
        subprocess.run(["sh", "-c", script, SCRIPT.name, source], check=True)
        assert set(os.listdir(destination)) == set(os.listdir(source))
        (destination / "spec-cache").mkdir()
