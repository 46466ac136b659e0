"""Sample texts, small tokenizers with each family's pipeline, and a call of `model tokenize`."""

import json
import random
import subprocess

from tokenizers import (
    AddedToken,
    Regex,
    Tokenizer,
    decoders,
    models,
    normalizers,
    processors,
    trainers,
)
from tokenizers import pre_tokenizers as splitters

from load_tool.station import get_binary_path

SAMPLE_TEXTS = [
    "When should I sow winter wheat? It's 12.5 degrees, and we'LL have 1234567 seeds.",
    "Wann muss ich düngen? Größe, Straße, naïve café, e\u0301te\u0301, \u212b and \ufb01.",
    "¿Cuándo se riega el maíz? Когда сеять пшеницу? Πότε σπέρνουμε;",
    "水稻什么时候插秧。稲の植え付けはいつですか。벼는 언제 심나요 \u1112\u1161\u11ab",
    "متى نزرع القمح؟ מתי זורעים חיטה? गेहूँ कब बोएँ? ปลูกข้าวเมื่อไร ٣٤ ½ Ⅷ",
    "🌾🚜 👩🏽\u200d🌾 🇰🇪 ❤\ufe0f 1\ufe0f\u20e3 \U0001fae0",
    "  leading and trailing spaces   ",
    "tabs\t\tand\r\nline\n\n\nbreaks \n and\u00a0other\u3000spaces\u2028\u0085 \u180e x",
    "def f(x):\n    return x**2  # comment\n\n\n        {'a': [1, 2]}",
    "\x00\x01\x04\x1c\x7f control bytes, \u2581 the space symbol, <0x41> and \U0010fffd",
    " ",
    "a" * 300 + " " * 70 + "=" * 90,
]

WORD_PATTERN = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|DIGITS"
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
# Splits words at changes of case, and keeps combining marks with their letters.
CASED_WORD_PATTERN = (
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+"
    r"|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*"
    r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
SPECIAL_TOKENS = ["<unk>", "<s>", "</s>", "<|im_start|>", "<|im_end|>"]


def generate_texts(count, extra_fragments=()):
    """Returns the samples, and `count` seeded concatenations of their fragments."""
    generator = random.Random(1)

    def draw_fragment():
        text = generator.choice(SAMPLE_TEXTS)
        start = generator.randrange(len(text))
        fragment = text[start : start + generator.randint(1, 12)]
        return generator.choice([fragment] * 8 + [" ", "\n", *extra_fragments])

    mixtures = ("".join(draw_fragment() for _ in range(8)) for _ in range(count))
    return [*SAMPLE_TEXTS, *mixtures]


def train_model(tokenizer, **options):
    trainer = trainers.BpeTrainer(
        vocab_size=1500, special_tokens=SPECIAL_TOKENS, show_progress=False, **options
    )
    tokenizer.train_from_iterator(generate_texts(200), trainer)


def add_leading_token(tokenizer):
    tokenizer.post_processor = processors.TemplateProcessing(
        single="<s> $A", special_tokens=[("<s>", 1)]
    )


def build_byte_level_tokenizer(family):
    tokenizer = Tokenizer(models.BPE(ignore_merges=family in ("llama3", "ministral3")))
    first_step = {
        "smollm2": splitters.Digits(individual_digits=True),
        "llama3": splitters.Split(Regex(WORD_PATTERN.replace("DIGITS", r"\p{N}{1,3}")), "isolated"),
        "ministral3": splitters.Split(Regex(CASED_WORD_PATTERN), "isolated"),
        # Phi-4's form. Its pattern matches all text; this one leaves numbers to be removed.
        "phi4": splitters.Split(Regex(WORD_PATTERN.replace("|DIGITS", "")), "removed", invert=True),
        "qwen": splitters.Split(Regex(WORD_PATTERN.replace("DIGITS", r"\p{N}")), "isolated"),
    }[family]
    tokenizer.pre_tokenizer = splitters.Sequence(
        [first_step, splitters.ByteLevel(add_prefix_space=False, use_regex=family == "smollm2")]
    )
    tokenizer.decoder = decoders.ByteLevel()
    if family == "qwen":
        tokenizer.normalizer = normalizers.NFC()
    if family in ("llama3", "ministral3"):
        add_leading_token(tokenizer)
    train_model(tokenizer, initial_alphabet=splitters.ByteLevel.alphabet())
    return tokenizer


def build_byte_fallback_tokenizer(family):
    tokenizer = Tokenizer(models.BPE(unk_token="<unk>", fuse_unk=True, byte_fallback=True))
    if family == "llama2":
        tokenizer.normalizer = normalizers.Sequence(
            [normalizers.Prepend("\u2581"), normalizers.Replace(" ", "\u2581")]
        )
    elif family == "gemma3":
        tokenizer.normalizer = normalizers.Replace(" ", "\u2581")
        tokenizer.pre_tokenizer = splitters.Split(" ", "merged_with_previous")
    else:
        tokenizer.pre_tokenizer = splitters.Metaspace(prepend_scheme="first", split=False)
    tokenizer.decoder = decoders.Sequence(
        [
            decoders.Replace("\u2581", " "),
            decoders.ByteFallback(),
            decoders.Fuse(),
            *([] if family == "gemma3" else [decoders.Strip(" ", left=1)]),
        ]
    )
    add_leading_token(tokenizer)
    train_model(tokenizer, limit_alphabet=80)
    description = json.loads(tokenizer.to_str())
    vocabulary = description["model"]["vocab"]
    for byte in range(256):
        vocabulary.setdefault(f"<0x{byte:02X}>", len(vocabulary))
    return Tokenizer.from_str(json.dumps(description))


def build_tokenizer(family):
    is_byte_level = family not in ("gemma3", "llama2", "mistral")
    tokenizer = (build_byte_level_tokenizer if is_byte_level else build_byte_fallback_tokenizer)(
        family
    )
    tokenizer.add_tokens(["<think>"] if is_byte_level else [])
    if family == "gemma3":
        contents = ["\n", "\n\n", "\t", "\u2581\u2581"]
        tokenizer.add_tokens([AddedToken(content, normalized=False) for content in contents])
    return tokenizer


def run_tokenize(directory, bodies):
    return subprocess.run(
        [get_binary_path(), "model", "tokenize", "--source", directory],
        input="".join(json.dumps(body) + "\n" for body in bodies).encode(),
        capture_output=True,
    )


def tokenize_requests(directory, bodies):
    result = run_tokenize(directory, bodies)
    outputs = [json.loads(line) for line in result.stdout.splitlines()]
    assert len(outputs) == len(bodies), result.stderr
    return outputs
