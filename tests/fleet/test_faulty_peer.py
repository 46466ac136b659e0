"""A peer station that miscomputes loses its jobs after the first failed audit."""

from concurrent.futures import ThreadPoolExecutor

from audit_support import restart_coordinator, start_miscomputing
from cooperative_support import run_cooperative_command, start_cooperative, wait_for_peers
from load_tool.checker import compute_reference_answers
from load_tool.processes import wait_until
from load_tool.station import get_binary_path, run_command, start_station

HOME_OPTIONS = (
    *("--coordinators", 2, "--devices", 1, "-k", 1, "-f", 0),
    *("--coordinator-option", "min_local_job_count=0"),  # An idle peer gets a part of each burst.
)
BODY = {"max_tokens": 20, "ignore_eos": True, "return_token_ids": True}
PREFIX = "The plots by the river. " * 12  # It fills cache blocks.
BODIES = [BODY | {"prompt": f"{PREFIX}Plot {index}", "seed": index} for index in range(8)]


def test_faulty_peer_gets_no_jobs_until_its_release(tiny_model, tmp_path):
    directory = tmp_path / "cooperative"
    with (
        start_cooperative(tiny_model, directory, {"south": ()}) as ([south], _),
        start_station(tiny_model, directory / "stations/north", HOME_OPTIONS) as north,
    ):
        run_cooperative_command(directory, "cooperative", "sync")
        healthy_command = south.coordinators[0].entry["command"]
        start_miscomputing(south, 0, "always")
        wait_for_peers([north, south])
        home = north.replicas[0]

        def fetch_answers():
            with ThreadPoolExecutor(len(BODIES)) as pool:
                return list(
                    pool.map(lambda body: home.fetch_json("/v1/completions", "POST", body), BODIES)
                )

        def list_peer_states():
            return [status["peers"][0]["state"] for status in north.fetch_statuses()]

        wait_until(
            lambda: any(answer["computed_at"] == ["south"] for answer in fetch_answers()),
            "south computes an answer",
        )
        wait_until(lambda: list_peer_states() == ["quarantined"] * 2, "south is in quarantine")
        reasons = home.fetch_json("/v1/status")["health_reasons"]
        assert "peer_quarantined" in [reason["code"] for reason in reasons]
        assert home.fetch_json("/v1/peers")["peers"] == []
        token_ids = [answer["choices"][0]["token_ids"] for answer in fetch_answers()]
        expected_token_ids = compute_reference_answers(tiny_model, BODIES)
        assert token_ids == expected_token_ids

        # The peer's cache outlives the repair, and only its own release discards that.
        restart_coordinator(south, 0, healthy_command)
        release = ("board", "release", "--coordinator", 0, "--directory", south.directory)
        run_command(get_binary_path(), *release)
        release = ("board", "release", "--peer", "south", "--directory", north.directory)
        run_command(get_binary_path(), *release)
        wait_until(lambda: list_peer_states() == ["ready"] * 2, "south takes jobs")
        assert [peer["name"] for peer in home.fetch_json("/v1/peers")["peers"]] == ["south"]

        def check_answers():
            answers = fetch_answers()
            assert [answer["choices"][0]["token_ids"] for answer in answers] == expected_token_ids
            return any(answer["computed_at"] == ["south"] for answer in answers)

        wait_until(check_answers, "south computes an answer again")
