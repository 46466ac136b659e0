"""Followers wait for a leader whose disk stalls, but not for one that has failed."""

import subprocess

from health_support import SMALL_STATION
from load_tool.processes import find_children, wait_until
from station_checks import needs_root, run_checked_traffic

DELAY_SYNCS_COMMAND = ("strace", "-fo/dev/null", "--inject=fdatasync:delay_enter=1500ms:when=1+10")


@needs_root
def test_followers_are_suspended_during_a_stall_and_resume_if_the_leader_dies(launch_station):
    station = launch_station(*SMALL_STATION)
    members = {node: next(iter(find_children([node.process]))) for node in station.coordinators}

    def kill_leader_during_a_stall():
        """Returns False if another member has become the leader first."""
        leader = station.find_leader()
        followers = [member for node, member in members.items() if node is not leader]

        def get_outcome():
            if all(member.is_paused() for member in followers):
                return "suspended"
            return station.find_leader() is not leader and "replaced"

        with subprocess.Popen([*DELAY_SYNCS_COMMAND, "-p", str(members[leader].pid)]) as tracer:
            try:
                if wait_until(get_outcome, "the followers react to the stall") == "replaced":
                    return False
                traffic.apply_fault("kill", leader.name)
                return True
            finally:
                tracer.terminate()

    with run_checked_traffic(station, client_count=3, prompt_tokens=20) as traffic:
        wait_until(kill_leader_during_a_stall, "both followers are suspended during a stall")
        traffic.wait_for_tokens(200)
