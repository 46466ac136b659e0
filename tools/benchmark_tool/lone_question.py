"""The measures of one long prompt, alone on the station or beside a few running answers."""

from benchmark_tool import figures
from benchmark_tool.decode_window import run_answers
from benchmark_tool.limits import run_prompts
from benchmark_tool.station_driver import StationDriver
from load_tool.history import ClientHistory, RunHistory
from load_tool.runner import RunOptions

QUESTION_TOKEN_COUNT = 1000
ANSWER_TOKEN_COUNT = 400
LONG_PROMPT_TOKEN_COUNT = 4000


def measure_prompt(driver: StationDriver, prompt_token_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    history, limits = run_prompts(driver, driver.make_requests(1, prompt_token_count, 1))
    return f"{_format_prompt(history, history.clients[0])}, {figures.format_load(history)}{limits}"


def measure_question(driver: StationDriver, prompt_token_count: int) -> str:
    driver.warm_up(has_faults=driver.options.has_faults)
    requests = driver.make_requests(1, prompt_token_count, ANSWER_TOKEN_COUNT)
    result = run_answers(driver, {"requests": requests, "faults": []})
    history = result.history
    client = history.clients[0]
    if client.outcome != "completed":
        return client.outcome
    return (
        f"completion {client.token_times_s[-1] - client.submitted_s:.1f} s, "
        f"{_format_prompt(history, client)}\n answer: {result.text}"
    )


def measure_long_prompt(driver: StationDriver, answer_count: int) -> str:
    """The answers run alone for window_s, and then beside the prompt until its first token."""
    driver.warm_up(has_faults=driver.options.has_faults)
    answers = driver.make_requests(answer_count, 1, 2 * LONG_PROMPT_TOKEN_COUNT)
    prompt_token_count = round(LONG_PROMPT_TOKEN_COUNT * driver.options.prompt_scale)
    prompt = driver.make_requests(1, prompt_token_count, 1)[0]
    prompt |= {"id": "prompt", "at_s": driver.options.window_s}

    def has_prompt_ended(clients: list[ClientHistory], time_s: float) -> bool:
        return clients[-1].id == "prompt" and clients[-1].outcome != "unfinished"

    history = driver.run_requests(
        [*answers, prompt], run_options=RunOptions(should_cancel=has_prompt_ended)
    )
    *answer_clients, prompt_client = history.clients
    start_s = prompt_client.submitted_s
    end_s = min([*prompt_client.token_times_s, history.duration_s])
    return (
        f"{_format_prompt(history, prompt_client)}; "
        f"{figures.format_gap_change(answer_clients, start_s, end_s)}"
    )


def _format_prompt(history: RunHistory, client: ClientHistory) -> str:
    if not client.token_times_s:
        return client.outcome
    token_count = len(client.body["prompt"])
    duration_s = client.token_times_s[0] - client.submitted_s
    peer_fraction = history.counters.get("codedlm_slice_tokens_total", 0) / token_count
    return (
        f"first token {duration_s:.1f} s "
        f"({token_count / duration_s:.1f} tokens/s, {peer_fraction:.0%} on other coordinators)"
    )
