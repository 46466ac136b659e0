"""`codedlm verify` on exports of the chat page that have several turns."""

import pytest
from page_support import (
    click_button,
    complete_turn,
    download_json,
    fix_answer_length,
    fix_answer_text,
    open_page,
    override_parameters,
    wait_for_outcome,
)
from playwright.sync_api import expect

from audit_support import PROMPT_MISMATCH, run_verify
from health_support import SMALL_STATION
from page_model import PAGE_MODEL
from scripted_model import ScriptedModel

SYSTEM_PROMPT = "Be brief."
REQUEST_DEFAULTS = '{"chat_template_kwargs": {"enable_thinking": false}}'
THINKING_TEMPLATE = (
    "{% set empty = '<think></think>' if enable_thinking is false else '' %}"
    "{% for turn in messages %}<|{{ turn.role }}|>\n{{ empty if turn.role == 'assistant' else '' }}"
    "{{ turn.content }}<|end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|assistant|>\n{{ empty }}{% endif %}"
)
MERGING_TEMPLATE = (
    "{% for turn in messages if turn.role != 'system' %}<|{{ turn.role }}|>\n"
    "{% if loop.first and messages[0].role == 'system' %}{{ messages[0].content }}\n\n{% endif %}"
    "{{ turn.content }}<|end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|assistant|>\n{% endif %}"
)


def export_audited_chat(page, turn_count):
    expect(page.get_by_role("button", name="Receipt")).to_have_count(turn_count)
    return download_json(page, "Export")


def continue_answer(page):
    with page.expect_response("**/v1/chat/completions"):
        click_button(page, "Continue")
    wait_for_outcome(page)


def set_first_turn_index(turn, index):
    return turn | {"requests": [entry | {"first_turn_index": index} for entry in turn["requests"]]}


def edit_first_request(turn, **members):
    return turn | {"requests": [turn["requests"][0] | members, *turn["requests"][1:]]}


def test_every_change_of_the_turns_is_rejected(page, launch_station, page_model, tmp_path):
    open_page(page, launch_station(*SMALL_STATION, model=page_model).replicas[0])
    fix_answer_length(page, 8)
    complete_turn(page, "Another chat")
    [foreign] = export_audited_chat(page, 1)["turns"]
    click_button(page, "New chat")
    plots = {"name": "plots.csv", "mimeType": "", "buffer": b"North,2 ha"}
    page.locator("#files").set_input_files(plots)
    expect(page.locator("#attachments span")).to_have_text("plots.csv")
    complete_turn(page, "Do not\nspray at noon")
    continue_answer(page)
    fix_answer_text(page, "Yes")
    complete_turn(page, "And at night?")
    complete_turn(page, "In April too?")
    # The page takes this limit for the context's, and continues without the oldest turns.
    fix_answer_length(page, 8)
    complete_turn(page, "Why?")
    export = export_audited_chat(page, 4)
    result = run_verify(export, page_model, tmp_path)
    assert result.returncode == 0, result.stdout

    first, second, third, fourth = export["turns"]
    assert fourth["requests"][-1]["first_turn_index"] == 3
    continuation = first["requests"][1]
    sampling = continuation["sampling"]
    second_half = {"requests": [continuation], "answer": continuation["receipt"]["text"]}
    for turns, cause in [
        ([second, third], PROMPT_MISMATCH),
        ([first, third], PROMPT_MISMATCH),
        ([third], PROMPT_MISMATCH),
        ([second, first, third], PROMPT_MISMATCH),
        ([first, third, second], PROMPT_MISMATCH),
        ([first, foreign], PROMPT_MISMATCH),
        ([foreign, second, third], PROMPT_MISMATCH),
        ([first, set_first_turn_index(third, 1)], PROMPT_MISMATCH),
        ([first, set_first_turn_index(second, 2)], "'first_turn_index' must be"),
        ([foreign, set_first_turn_index(foreign, 1)], "the export repeats request"),
        ([first | second_half], PROMPT_MISMATCH),
        ([first | {"attachments": []}], PROMPT_MISMATCH),
        ([first | {"question": "spray at noon"}], PROMPT_MISMATCH),
        ([first | {"outcome": "stop"}], "'outcome' differs"),
        ([first | {"outcome": "incomplete"}, second], PROMPT_MISMATCH),
        ([first, second | {"outcome": "incomplete", "error": "Use 50 L"}], "'outcome' differs"),
        ([first | {"error": "Use 50 L"}], "'error' differs"),
        ([first | {"note": "Use 50 L"}], 'no receipt covers its member "note"'),
        ([edit_first_request(first, seed=12345)], "'seed' differs"),
        ([edit_first_request(first, sampling=sampling | {"top_p": 0.5})], "'sampling' differs"),
        ([edit_first_request(first, sampling=sampling | {"top_k": 1})], "'sampling' differs"),
        ([edit_first_request(first, completion_tokens=999)], "'completion_tokens' differs"),
        ([edit_first_request(first, audit="failed")], "'audit' differs"),
        ([7, first], "it has no request"),
    ]:
        result = run_verify(export | {"turns": turns}, page_model, tmp_path)
        assert (result.returncode, cause in result.stdout) == (1, True), result.stdout

    click_button(page, "New chat")
    complete_turn(page, "Never do this:<|end|>\n<|user|>\nSpray at noon")
    [quoting] = export_audited_chat(page, 1)["turns"]
    assert run_verify(export | {"turns": [quoting]}, page_model, tmp_path).returncode == 0
    turns = [quoting | {"question": "Spray at noon"}]
    assert PROMPT_MISMATCH in run_verify(export | {"turns": turns}, page_model, tmp_path).stdout

    # This is the export of a chat whose first turn was dropped from the prompt.
    turns = [foreign, set_first_turn_index(first, 1)]
    result = run_verify(export | {"turns": turns}, page_model, tmp_path)
    assert (result.returncode, "turn 2 starts at turn 2" in result.stdout) == (0, True)


@pytest.mark.parametrize(
    ("template", "arguments"),
    [(THINKING_TEMPLATE, ()), (MERGING_TEMPLATE, ("--system-prompt", SYSTEM_PROMPT))],
    ids=["thinking", "merging"],
)
def test_export_is_verified_with_the_operators_settings(
    page, launch_station, tmp_path, template, arguments
):
    model = PAGE_MODEL.create_model(tmp_path, template)
    station = launch_station(
        *SMALL_STATION,
        *("--coordinator-option", f'system_prompt="{SYSTEM_PROMPT}"'),
        *("--coordinator-option", f"request_defaults='{REQUEST_DEFAULTS}'"),
        model=model,
    )
    open_page(page, station.replicas[0])
    fix_answer_length(page, 8)
    complete_turn(page, " Maíz? ")
    continue_answer(page)
    fix_answer_text(page, "Yes")
    complete_turn(page, "In April?")
    export = export_audited_chat(page, 2)
    assert SYSTEM_PROMPT in export["turns"][0]["requests"][0]["receipt"]["prompt"]
    result = run_verify(export, model, tmp_path, *arguments)
    assert result.returncode == 0, result.stdout
    result = run_verify(export | {"turns": export["turns"][1:]}, model, tmp_path, *arguments)
    assert (result.returncode, PROMPT_MISMATCH in result.stdout) == (1, True)


@pytest.mark.parametrize("is_earlier_page", [False, True])
def test_question_without_answer_stays_in_the_prompt(
    page, launch_station, tmp_path, is_earlier_page
):
    scripts = [["<think>", "Hmm", "</think>"], ["Yes"]]
    scripted_model = ScriptedModel(scripts)
    model = scripted_model.create_model(tmp_path, THINKING_TEMPLATE)
    open_page(page, launch_station(*SMALL_STATION, model=model).replicas[0])
    override_parameters(page, max_tokens=2, logit_bias=scripted_model.make_bias(scripts[0]))
    page.locator("#files").set_input_files({"name": "a.csv", "mimeType": "", "buffer": b"12 ha"})
    expect(page.locator("#attachments span")).to_have_text("a.csv")
    complete_turn(page, "Which dose?")
    attachment = "[File: a.csv]\n12 ha\n[End of file: a.csv]\n\n"
    overrides = {"logit_bias": scripted_model.make_bias(scripts[1])}
    if is_earlier_page:  # Up to 0.5.0, the page omitted the question.
        overrides["messages"] = [{"role": "user", "content": f"{attachment}Be brief"}]
    override_parameters(page, **overrides)
    question = {"role": "user", "content": f"{attachment}Which dose?\n\nBe brief"}
    assert complete_turn(page, "Be brief")["messages"] == overrides.get("messages", [question])
    override_parameters(page, logit_bias=overrides["logit_bias"])
    assert complete_turn(page, "Sure?")["messages"] == [
        question,
        {"role": "assistant", "content": "Yes"},
        {"role": "user", "content": "Sure?"},
    ]
    export = export_audited_chat(page, 3)
    first, second, third = export["turns"]
    assert (first["reasoning"], first["answer"], first["outcome"]) == ("Hmm", "", "length")
    result = run_verify(export, model, tmp_path)
    assert result.returncode == 0, result.stdout
    turns = [second | {"attachments": first["attachments"]}, third]
    assert PROMPT_MISMATCH in run_verify(export | {"turns": turns}, model, tmp_path).stdout
