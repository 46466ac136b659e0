"""Faults and commands that the tests of health and of the fleet page share."""

import subprocess

from load_tool.processes import wait_until
from load_tool.station import get_binary_path

SMALL_STATION = ("--devices", 4, "-k", 2, "-f", 1, "--faulty-devices")


def run_client(station, *arguments):
    command = [get_binary_path(), *arguments, "--directory", station.directory]
    return subprocess.run(command, capture_output=True, text=True)


def restart_with_full_disk(station, node, free_bytes=0):
    """Moves the node's data to a file system that only the new process sees. Needs root."""
    script = f"""
        set -e
        cd "$0"
        mount -t tmpfs -o size=$(($(du -sb . | cut -f1) + {free_bytes} + 999999)) disk "$0"
        cp -a . "$0"
        [ {free_bytes} -gt 0 ] || cat /dev/zero > "$0/filler" || true
        exec "$@"
    """
    station.kill_nodes([node])
    node.entry["command"][:0] = ["unshare", "--mount", "sh", "-c", script, str(node.data_directory)]
    station.start_node(node)


def exclude_liar(station, device):
    station.set_device_fault(device, "lie", {"mode": "off_by_one"})

    def is_excluded_after_request():
        station.replicas[0].fetch_json("/v1/completions", "POST", {"prompt": "a"})
        return device.id in station.fetch_excluded_devices()

    wait_until(is_excluded_after_request, f"{device.name} is excluded")
