"""Maintenance decides by a station's own devices, whatever its peer stations can do."""

import signal
import subprocess

from load_tool.fleet import count_ready_peers, start_fleet
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command

ONE_COORDINATOR = ("--coordinators", 1, "--devices", 1, "-k", 1, "-f", 0)


def test_model_switch_waits_for_the_devices_although_a_peer_has_the_model(tiny_model, tmp_path):
    codedlm, other_model = get_binary_path(), tmp_path / "other-model"
    run_command(codedlm, "model", "generate", "--preset=tiny", "--seed=2", "--output", other_model)
    with start_fleet(tiny_model, tmp_path, [ONE_COORDINATOR] * 2) as (home, peer):
        replica = home.replicas[0]
        install_command = (codedlm, "model", "install", other_model, "--directory")
        run_command(*install_command, peer.directory)
        wait_until(lambda: count_ready_peers(home) == 0, "the peer has another model")
        home.signal_nodes(home.devices, signal.SIGSTOP, with_store_members=False)
        with subprocess.Popen((*install_command, home.directory)) as installation:
            try:
                wait_until(lambda: count_ready_peers(home) == 1, "both have the new model")
                wait_until(
                    lambda: replica.fetch_json("/v1/status")["pause_reason"] is None,
                    "the station could delegate",
                )
                assert replica.fetch_json("/v1/status")["coordinators"][0]["state"] == "paused"
                assert replica.fetch_json("/v1/maintenance")["is_switching_model"]
            finally:
                home.signal_nodes(home.devices, signal.SIGCONT, with_store_members=False)
        assert installation.returncode == 0
        assert not replica.fetch_json("/v1/maintenance")["is_switching_model"]


def test_drained_station_hosts_no_job(tiny_model, tmp_path):
    with start_fleet(tiny_model, tmp_path, [ONE_COORDINATOR] * 2) as (home, peer):

        def get_peer_state():
            return home.replicas[0].fetch_json("/v1/status")["peers"][0]["state"]

        peer.replicas[0].fetch_json("/v1/maintenance/drains/station", "POST")
        wait_until(lambda: get_peer_state() == "busy", "the drained peer offers no room")
        peer.replicas[0].fetch_json("/v1/maintenance/drains/station", "DELETE")
        wait_until(lambda: get_peer_state() == "ready", "the peer offers room again")
