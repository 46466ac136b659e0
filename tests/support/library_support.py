"""Steps that the tests of the cooperative's library share."""

import subprocess

from load_tool.api_client import HttpStatusError
from load_tool.station import get_binary_path


def run_library_command(directory, *arguments):
    command = [get_binary_path(), "library", *arguments, "--cooperative", directory]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def list_pages(replica, question):
    """Returns None while the coordinator is unavailable."""
    try:
        passages = replica.fetch_json("/v1/library/search", "POST", {"query": question})["passages"]
    except HttpStatusError as error:
        assert error.status == 503
        return None
    except OSError:
        return None
    return [(passage["document"], passage["page"]) for passage in passages]
