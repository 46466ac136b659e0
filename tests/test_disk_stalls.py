"""Followers wait for a leader whose disk stalls, but not for one that has failed."""

import subprocess
from contextlib import contextmanager

from health_support import SMALL_STATION
from load_tool.processes import find_children, wait_until
from station_checks import needs_root, run_checked_traffic


@contextmanager
def delay_syncs(processes):
    """Delays each process at its own interval, so that their stalls do not always coincide."""
    tracers = []
    for sync_interval, process in zip((11, 13, 17), processes, strict=True):
        injection = f"inject=fdatasync:delay_enter=1500ms:when={sync_interval}+{sync_interval}"
        options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", injection]
        tracers.append(subprocess.Popen(["strace", *options, "-p", str(process.pid)]))
    try:
        yield
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()


@needs_root
def test_followers_are_suspended_during_a_stall_and_resume_if_the_leader_dies(launch_station):
    station = launch_station(*SMALL_STATION)
    members = {node: next(iter(find_children([node.process]))) for node in station.coordinators}

    def find_stalled_leader():
        running_nodes = [node for node, member in members.items() if not member.is_paused()]
        return running_nodes[0] if len(running_nodes) == 1 else None

    with run_checked_traffic(station, client_count=3, prompt_tokens=20) as traffic:
        with delay_syncs(members.values()):
            leader = wait_until(find_stalled_leader, "both followers are suspended")
            traffic.apply_fault("kill", leader.name)
        traffic.wait_for_tokens(200)
