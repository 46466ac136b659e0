"""Compares token ids with Hugging Face's libraries and with SentencePiece."""

import json

import pytest
import sentencepiece
from huggingface_hub import snapshot_download
from tokenizer_support import (
    SPECIAL_TOKENS,
    build_tokenizer,
    generate_texts,
    run_tokenize,
    tokenize_requests,
)
from tokenizers import AddedToken, Tokenizer, pre_tokenizers
from transformers import AutoTokenizer, PreTrainedTokenizerFast

from load_tool.station import get_binary_path, run_command

FAMILIES = ["gemma3", "llama2", "llama3", "ministral3", "mistral", "phi4", "qwen", "smollm2"]


def assert_same_tokens(directory, texts, encode_text):
    outputs = tokenize_requests(directory, [{"prompt": text} for text in texts])
    for text, output in zip(texts, outputs, strict=True):
        expected = encode_text(text)
        # The libraries add their start token even to a text that begins with it.
        if text.startswith("<s>") and encode_text("") != []:
            del expected[0]
        assert output["token_ids"] == expected, repr(text)
    return outputs


@pytest.mark.parametrize("family", FAMILIES)
def test_tokenizer_json_matches_hugging_face(family, tmp_path):
    tokenizer = build_tokenizer(family)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    texts = generate_texts(1000, [*SPECIAL_TOKENS, "<think>"])

    outputs = assert_same_tokens(tmp_path, texts, lambda text: tokenizer.encode(text).ids)

    for output in outputs:
        expected_text = tokenizer.decode(output["token_ids"])
        assert output["text"] in (expected_text, " " + expected_text)


def test_split_after_each_space_matches_hugging_face(tmp_path):
    """Gemma's normalizer leaves this pre-tokenizer no space to split at."""
    tokenizer = build_tokenizer("qwen")
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(" ", "merged_with_previous"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    assert_same_tokens(tmp_path, generate_texts(300), lambda text: tokenizer.encode(text).ids)


def convert_to_format_2(description):
    """Returns `description` in the format of tokenizers 1.0, which the tests do not install."""
    pre_tokenizer = description["pre_tokenizer"] or {"pretokenizers": []}
    steps = []
    for step in pre_tokenizer.get("pretokenizers", [pre_tokenizer]):
        if step["type"] == "Metaspace":
            description["piece_normalizer"] = {
                "type": "Metaspace",
                "replacement": step["replacement"],
                "prepend": step["prepend_scheme"],
                "whitespace_match": "only_space",
            }
            pattern = {"String": step["replacement"]}
            steps += [{"type": "Split", "pattern": pattern, "behavior": "MergedWithNext"}] * step[
                "split"
            ]
        elif step["type"] == "ByteLevel":
            assert not step["use_regex"]
            description["model"]["byte_level"] = True
            description["piece_normalizer"] = (
                {"type": "PrefixSpace"} if step["add_prefix_space"] else None
            )
        else:
            regex = {"pattern": step["pattern"]["Regex"], "syntax": "oniguruma"}
            steps.append(step | {"pattern": {"Regex": regex}})
    leading_runs = [{"ids": [1]}] if description["post_processor"] else []
    return description | {
        "version": "2.0",
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": steps},
        "post_processor": {"type": "TemplateProcessing", "single": [*leading_runs, {"seq": "A"}]},
        "role_to_token": {"eos_token": "</s>"},
    }


@pytest.mark.parametrize(
    ("family", "pre_tokenizer"),
    [
        ("llama3", None),
        ("mistral", None),
        ("mistral", pre_tokenizers.Metaspace(prepend_scheme="always", split=True)),
        ("qwen", pre_tokenizers.ByteLevel(add_prefix_space=True, use_regex=False)),
    ],
)
def test_format_2_gives_the_tokens_of_format_1(family, pre_tokenizer, tmp_path):
    tokenizer = build_tokenizer(family)
    tokenizer.pre_tokenizer = pre_tokenizer or tokenizer.pre_tokenizer
    description = convert_to_format_2(json.loads(tokenizer.to_str()))
    (tmp_path / "tokenizer.json").write_text(json.dumps(description))
    texts = generate_texts(300, SPECIAL_TOKENS)
    outputs = assert_same_tokens(tmp_path, texts, lambda text: tokenizer.encode(text).ids)
    assert outputs[0]["stop_token_ids"] == [tokenizer.token_to_id("</s>")]


def test_added_tokens_strip_adjacent_whitespace(tmp_path):
    tokenizer = build_tokenizer("qwen")
    tokenizer.add_special_tokens([AddedToken("<l>", lstrip=True), AddedToken("<r>", rstrip=True)])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    texts = ["a \n<l>  b", "a  <r>\t b", "<r>  <l>"]
    assert_same_tokens(tmp_path, texts, lambda text: tokenizer.encode(text).ids)


def train_sentencepiece(directory, model_type, **options):
    sentencepiece.SentencePieceTrainer.train(
        sentence_iterator=iter(generate_texts(500)),
        model_prefix=directory / "tokenizer",
        model_type=model_type,
        vocab_size=700,
        byte_fallback=True,
        character_coverage=0.98,
        normalization_rule_name="identity",
        remove_extra_whitespaces=False,
        allow_whitespace_only_pieces=True,
        split_digits=True,
        minloglevel=2,
        **options,
    )


def test_sentencepiece_model_matches_sentencepiece_and_transformers(tmp_path):
    train_sentencepiece(tmp_path, "bpe")
    config = {"tokenizer_class": "LlamaTokenizer", "legacy": False, "add_bos_token": True}
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    processor = sentencepiece.SentencePieceProcessor(str(tmp_path / "tokenizer.model"))
    # The two libraries disagree on a text that starts with a space.
    texts = ["x" + text for text in generate_texts(500)]
    outputs = assert_same_tokens(tmp_path, texts, lambda text: processor.encode(text, add_bos=True))
    assert outputs[0]["stop_token_ids"] == [processor.eos_id()]

    tokenizer = AutoTokenizer.from_pretrained(tmp_path)
    assert_same_tokens(tmp_path, generate_texts(500, ["<s>", "</s>"]), tokenizer.encode)


@pytest.mark.parametrize("eos_file", ["tokenizer_config.json", "special_tokens_map.json"])
def test_added_tokens_file_matches_transformers(tmp_path, eos_file):
    train_sentencepiece(tmp_path, "bpe")
    files = {
        "added_tokens.json": {"<|im_end|>": 700, "<|im_start|>": 701, "<think>": 702},
        "special_tokens_map.json": {"additional_special_tokens": ["<|im_start|>"]},
        "tokenizer_config.json": {
            "tokenizer_class": "LlamaTokenizer",
            "legacy": False,
            "eos_token": "</s>",
            "chat_template": "{% for m in messages %}<|im_start|>{{ m.content + eos_token }}"
            "{% endfor %}<think>",
        },
    }
    files[eos_file]["eos_token"] = "<|im_end|>"
    for name, content in files.items():
        (tmp_path / name).write_text(json.dumps(content))
    chat = [{"role": "user", "content": "When should I sow?"}]
    expected_ids = AutoTokenizer.from_pretrained(tmp_path).apply_chat_template(chat)["input_ids"]
    [output] = tokenize_requests(tmp_path, [{"messages": chat}])
    assert output["token_ids"] == expected_ids
    assert [expected_ids[0], *expected_ids[-2:]] == [701, 700, 702]
    assert output["stop_token_ids"] == [700]

    (tmp_path / "added_tokens.json").unlink()
    result = run_tokenize(tmp_path, [])
    assert result.returncode == 1
    assert b'eos_token "<|im_end|>" is neither in its vocabulary' in result.stderr


@pytest.mark.parametrize("layout", ["added_tokens.json", "added_tokens_decoder", "names"])
@pytest.mark.parametrize("tokenizer_file", ["tokenizer.json", "tokenizer.model"])
def test_tokens_outside_the_tokenizer_file_match_transformers(tmp_path, tokenizer_file, layout):
    if tokenizer_file == "tokenizer.json":
        tokenizer = build_tokenizer("qwen")
        tokenizer.save(str(tmp_path / tokenizer_file))
        first_id = tokenizer.get_vocab_size()
        config = {"tokenizer_class": "PreTrainedTokenizerFast"}
    else:
        train_sentencepiece(tmp_path, "bpe")
        first_id = 700
        config = {"tokenizer_class": "LlamaTokenizer", "legacy": False}
    ids_by_name = {"<|pad|>": first_id, "<|turn|>": first_id + 1, "<|end|>": first_id + 2}
    config |= {
        "pad_token": "<|pad|>",
        "additional_special_tokens": ["<|turn|>", "<|end|>"],
        "chat_template": "{% for m in messages %}<|turn|>{{ m.content }}<|end|>{% endfor %}",
    }
    if layout == "added_tokens.json":
        (tmp_path / layout).write_text(json.dumps(ids_by_name))
    elif layout == "added_tokens_decoder":
        config[layout] = {
            token_id: {"content": name, "special": True} for name, token_id in ids_by_name.items()
        }
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    chat = [{"role": "user", "content": "When should I sow?"}]
    expected_ids = AutoTokenizer.from_pretrained(tmp_path).apply_chat_template(chat)["input_ids"]
    [output] = tokenize_requests(tmp_path, [{"messages": chat}])
    assert output["token_ids"] == expected_ids
    assert [expected_ids[0], expected_ids[-1]] == [first_id + 1, first_id + 2]


def test_tokenizer_json_overrides_conflicting_options_and_an_ordinary_pad_token(tmp_path):
    tokenizer = build_tokenizer("qwen")
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    token = {"content": "<|im_end|>", "special": True, "lstrip": True, "rstrip": True}
    config = {
        "pad_token": "e",
        "added_tokens_decoder": {tokenizer.token_to_id(token["content"]): token},
    }
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    assert_same_tokens(tmp_path, ["the seed <|im_end|>\n"], lambda text: tokenizer.encode(text).ids)


def test_added_token_with_the_id_of_another_token_is_refused(tmp_path):
    build_tokenizer("qwen").save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "added_tokens.json").write_text(json.dumps({"<|turn|>": 1}))
    result = run_tokenize(tmp_path, [])
    assert result.returncode == 1
    assert b'gives "<|turn|>" the id 1, which tokenizer.json gives to "<s>"' in result.stderr


def test_unigram_sentencepiece_model_is_refused_by_name(tmp_path):
    train_sentencepiece(tmp_path, "unigram")
    result = run_tokenize(tmp_path, [])
    assert result.returncode == 1
    assert b"tokenizer.model: unsupported SentencePiece model_type 1" in result.stderr


@pytest.mark.parametrize(
    ("section", "value", "expected_error"),
    [
        ("normalizer", {"type": "Lowercase"}, 'unsupported normalizer "Lowercase"'),
        ("pre_tokenizer", {"type": "Whitespace"}, 'unsupported pre_tokenizer "Whitespace"'),
        ("piece_normalizer", {"type": "Other"}, 'unsupported piece_normalizer "Other"'),
        ("version", "3.0", 'tokenizer.json has version "3.0"'),
        ("decoder", {"type": "WordPiece"}, "unsupported decoder"),
        ("post_processor", {"type": "BertProcessing"}, 'post_processor "BertProcessing"'),
        ("model", {"type": "Unigram", "vocab": []}, 'unsupported model type "Unigram"'),
        ("model", {"type": "BPE", "vocab": {"a": 0}, "merges": ["a b"]}, "outside the vocabulary"),
        ("model", {"vocab": {"a": 3e96}, "merges": []}, "an unsigned integer, got 3e+96"),
        ("model", {"vocab": {"a": 2**32}, "merges": []}, "has id 4294967295"),
        ("model", {"type": "BPE"}, "key 'vocab' not found"),
    ],
)
def test_unsupported_tokenizer_is_refused_by_name(section, value, expected_error, tmp_path):
    description = json.loads(build_tokenizer("smollm2").to_str()) | {section: value}
    (tmp_path / "tokenizer.json").write_text(json.dumps(description))
    result = run_tokenize(tmp_path, [])
    assert result.returncode == 1
    assert expected_error in result.stderr.decode()


def test_end_tokens_combine_both_configurations_saved_with_a_byte_order_mark(tmp_path):
    build_tokenizer("qwen").save(str(tmp_path / "tokenizer.json"))
    for name, content in [
        ("generation_config.json", {"eos_token_id": [0, 2]}),
        ("tokenizer_config.json", {"eos_token": {"content": "<|im_end|>"}}),
    ]:
        text = json.dumps(content, indent=1)
        (tmp_path / name).write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert tokenize_requests(tmp_path, [{"prompt": "a"}])[0]["stop_token_ids"] == [0, 2, 4]


def test_published_gpt2_files_match_hugging_face():
    directory = snapshot_download("distilbert/distilgpt2", allow_patterns="*.json")
    tokenizer = Tokenizer.from_file(f"{directory}/tokenizer.json")
    texts = generate_texts(2000, ["<|endoftext|>"])
    assert_same_tokens(directory, texts, lambda text: tokenizer.encode(text).ids)


def test_published_smollm2_files_match_hugging_face():
    directory = snapshot_download("HuggingFaceTB/SmolLM2-360M-Instruct", allow_patterns="*.json")
    tokenizer = Tokenizer.from_file(f"{directory}/tokenizer.json")
    texts = generate_texts(2000, ["<|im_start|>", "<|im_end|>"])
    assert_same_tokens(directory, texts, lambda text: tokenizer.encode(text).ids)

    roles = ["system", "user", "assistant", "user"]
    turns = [{"role": roles[index % 4], "content": text} for index, text in enumerate(texts[:12])]
    chats = [turns[:4], turns[4:8], turns[9:10], turns[9:]]
    outputs = tokenize_requests(directory, [{"messages": chat} for chat in chats])
    # AutoTokenizer would select GPT-2's class, which omits the Digits step of tokenizer.json.
    expected = PreTrainedTokenizerFast.from_pretrained(directory).apply_chat_template(
        chats, add_generation_prompt=True, return_dict=True
    )
    assert [output["token_ids"] for output in outputs] == expected["input_ids"]


@pytest.mark.parametrize("has_template", [False, True])
@pytest.mark.parametrize(
    ("config", "adds_start_token"),
    [
        ({"tokenizer_class": "LlamaTokenizerFast", "add_bos_token": True}, True),
        ({"tokenizer_class": "LlamaTokenizer", "add_bos_token": False}, False),
        ({"add_bos_token": True, "bos_token": {"content": "<s>"}}, True),
        ({"tokenizer_class": "LlamaTokenizer"}, None),
        ({"tokenizer_class": "PreTrainedTokenizerFast", "add_bos_token": False}, None),
    ],
)
def test_add_bos_token_overrides_the_template(tmp_path, has_template, config, adds_start_token):
    """The expected values are those of transformers 4. None leaves the choice to the template."""
    tokenizer = build_tokenizer("llama3" if has_template else "smollm2")
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(config))
    has_start_token = has_template if adds_start_token is None else adds_start_token
    start_tokens = [tokenizer.token_to_id("<s>")] if has_start_token else []
    (output,) = tokenize_requests(tmp_path, [{"prompt": "Oats"}])
    text_tokens = tokenizer.encode("Oats", add_special_tokens=False).ids
    assert output["token_ids"] == start_tokens + text_tokens


def test_output_line_has_no_unicode_line_separator(tmp_path):
    build_tokenizer("smollm2").save(str(tmp_path / "tokenizer.json"))
    text = "a\u0085b\u2028c\u2029d"
    command = (get_binary_path(), "model", "tokenize", "--source", tmp_path)
    (line,) = run_command(*command, input_text=json.dumps({"prompt": text})).splitlines()
    assert json.loads(line)["text"] == text
