"""The line protocol of `codedlm reference`."""

import json
import shutil
import subprocess

from load_tool.station import get_binary_path


def make_line(prompt="hello", **parameters):
    return json.dumps({"prompt": prompt, "max_tokens": 8, "ignore_eos": True} | parameters)


def run_reference(model, text, *options):
    command = [get_binary_path(), "reference", "--model", model, "--threads=2", *options]
    result = subprocess.run(command, input=text.encode(), capture_output=True)
    return result, [json.loads(line) for line in result.stdout.splitlines()]


def test_answers_before_the_input_ends_and_equal_a_batch(tiny_model):
    lines = [make_line(max_tokens=count, seed=count) for count in (90, 1, 20)]
    command = [get_binary_path(), "reference", "--model", tiny_model, "--threads=2"]
    answers = []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        text = "\n".join(lines).encode() + b"\n"
        # Each write but the last ends inside the next line.
        for line in lines:
            part, text = text[: len(line) + 5], text[len(line) + 5 :]
            process.stdin.write(part)
            process.stdin.flush()
            answers.append(json.loads(process.stdout.readline()))
    assert process.returncode == 0
    assert [len(answer["token_ids"]) for answer in answers] == [90, 1, 20]
    assert run_reference(tiny_model, "\n".join(lines))[1] == answers


def test_invalid_lines_do_not_affect_the_others(tiny_model):
    invalid_lines = {
        "{": "invalid JSON",
        make_line([1, 512]): "512",
        make_line([1] * 8192): "8192",
        make_line("x" * (17 << 20)): "longer than",
    }
    result, answers = run_reference(
        tiny_model, "\n".join([make_line(), *invalid_lines, make_line()])
    )
    assert result.returncode == 1
    assert b"line 2" in result.stderr
    assert len(answers[0]["token_ids"]) == 8
    assert answers[-1] == answers[0]
    for answer, expected in zip(answers[1:-1], invalid_lines.values(), strict=True):
        assert expected in answer["error"]["message"]


def test_byte_order_mark_crlf_and_blank_lines_are_accepted(tiny_model):
    result, answers = run_reference(tiny_model, f"\ufeff{make_line()}\r\n\r\n{make_line()}\r\n")
    assert result.returncode == 0
    assert answers == run_reference(tiny_model, make_line())[1] * 2


def test_more_lines_than_the_queue_holds_are_answered_in_order(tiny_model):
    counts = [1 + index % 3 for index in range(1500)]
    _, answers = run_reference(tiny_model, "\n".join(make_line([1], max_tokens=n) for n in counts))
    assert [len(answer["token_ids"]) for answer in answers] == counts


def test_stop_token_ends_the_answer(tiny_model):
    (tokens,) = [answer["token_ids"] for answer in run_reference(tiny_model, make_line())[1]]
    _, answers = run_reference(tiny_model, make_line(stop_token_ids=[tokens[3]]))
    assert answers == [{"token_ids": tokens[: tokens.index(tokens[3]) + 1]}]


def test_damaged_model_gives_no_answer(tiny_model, tmp_path):
    path = shutil.copytree(tiny_model, tmp_path / "model") / "model.bin"
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    result, answers = run_reference(path.parent, make_line())
    assert (result.returncode, answers) == (1, [])
    assert f"{path} is damaged: section matrix.".encode() in result.stderr


def test_logit_stride_selects_positions(tiny_model):
    (all_rows,) = run_reference(tiny_model, make_line(), "--logits")[1]
    (some_rows,) = run_reference(tiny_model, make_line(), "--logits", "--logit-stride=5")[1]
    assert some_rows["logits"] == all_rows["logits"][::5]


def test_verify_repeats_a_right_answer_and_ends_a_wrong_one_with_the_right_token(tiny_model):
    line = make_line(max_tokens=150, seed=4, presence_penalty=1)
    [answer] = run_reference(tiny_model, line)[1]
    tokens = answer["token_ids"]
    claims = [tokens, [], [*tokens[:70], tokens[70] ^ 1, *tokens[71:]], [*tokens[:5], 512], [-1]]
    lines = [f"{line}\t{json.dumps({'token_ids': claim})}" for claim in claims]
    result, answers = run_reference(tiny_model, "\n".join([*lines, line]), "--verify")
    assert answers[:4] == [answer, answer, {"token_ids": tokens[:71]}, answer]
    assert "-1, which is no token" in answers[4]["error"]["message"]
    assert "needs a tab" in answers[5]["error"]["message"]
    assert result.returncode == 1
