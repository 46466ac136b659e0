"""Spares of release 0.5.0 in a station of this one. scripts/test-package runs this."""

import re
import subprocess

from legacy_release import LEGACY_BINARY

from boards.board_network import STATION, open_board_network
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command


def test_two_legacy_spares_recover_the_store_and_are_then_upgraded(tmp_path, tiny_model):
    version = run_command(get_binary_path(), "--version").split()[-1]
    (tmp_path / "package/DEBIAN").mkdir(parents=True, mode=0o755)
    (tmp_path / "package/DEBIAN/control").write_text(
        f"Package: codedlm\nVersion: {version}\nArchitecture: all\nMaintainer: none\n"
        "Description: empty\n"
    )
    run_command("dpkg-deb", "--build", tmp_path / "package", tmp_path / "codedlm.deb")
    with open_board_network(tmp_path, tiny_model) as network:
        coordinators, _ = network.set_up_redundant_station()
        request_id = network.check_answer()
        spares = {index: network.add_board(f"spare-{index}") for index in (1, 2)}
        for index, spare in spares.items():
            coordinators[index].break_down()
            spare.start_program(
                *(LEGACY_BINARY, "board", "run", "--serial", spare.serial),
                *("--join-file", spare.join_file, "--state-directory", spare.directory),
            )
        client = network.connect_client()
        wait_until(
            lambda: client.fetch_json("/v1/status")["margin"]["coordinators"] == -1,
            "the store has no majority",
        )
        for index, spare in spares.items():
            output = network.run_on_station(
                "board", "approve", spare.serial, "--coordinator", index, "--yes"
            )
        assert "serves only after `codedlm upgrade`" in output

        command = [get_binary_path(), "upgrade", tmp_path / "codedlm.deb", "--ssh", "true"]
        command += ["--directory", tmp_path / STATION]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as upgrade:
            for line in upgrade.stderr:
                if match := re.match(r"upgrading coordinator (\d)", line):
                    spares[int(match[1])].switch_on()
        assert upgrade.returncode == 0
        network.wait_for_states()
        assert network.connect_client(2).fetch_json(f"/v1/requests/{request_id}")
        network.check_answer(network.connect_client(1))
