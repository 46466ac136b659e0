import pytest
from board_network import open_board_network


@pytest.fixture
def network(tmp_path, tiny_model):
    with open_board_network(tmp_path, tiny_model) as board_network:
        yield board_network
