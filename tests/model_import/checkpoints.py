"""Writes tiny Hugging Face checkpoints with random weights, using NumPy only."""

import json
import struct
import subprocess

import numpy as np

from load_tool.station import get_binary_path, run_command

BASE_CONFIG = {
    "model_type": "llama",
    "architectures": ["LlamaForCausalLM"],
    "num_hidden_layers": 2,
    "hidden_size": 96,
    "intermediate_size": 176,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "vocab_size": 300,
    "max_position_embeddings": 256,
    "rms_norm_eps": 1e-5,
    "eos_token_id": 2,
}
MISTRAL = {"model_type": "mistral", "architectures": ["MistralForCausalLM"]}
PHI3 = {"model_type": "phi3", "architectures": ["Phi3ForCausalLM"], "pad_token_id": 0}
QWEN2 = {"model_type": "qwen2", "architectures": ["Qwen2ForCausalLM"]}
QWEN3 = {"model_type": "qwen3", "architectures": ["Qwen3ForCausalLM"]}
SMOLLM3 = {"model_type": "smollm3", "architectures": ["SmolLM3ForCausalLM"], "pad_token_id": 0}
MINISTRAL3 = {"model_type": "ministral3", "architectures": ["Ministral3ForCausalLM"]}
GEMMA3 = {"model_type": "gemma3_text", "architectures": ["Gemma3ForCausalLM"], "head_dim": 32}
YARN = {"rope_type": "yarn", "factor": 8.0, "original_max_position_embeddings": 32}
LLAMA3 = YARN | {"rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0}

# Changes to BASE_CONFIG. The llama_rope cases have the same weights as the first case.
CASES = {
    "llama": {},
    "llama_rope_theta": {"rope_theta": 500},
    "llama_rope_parameters": {"rope_parameters": {"rope_type": "default", "rope_theta": 1e6}},
    "llama_rope_linear": {"rope_scaling": {"type": "linear", "factor": 4.0}},
    "llama_rope_llama3": {"rope_scaling": LLAMA3},
    "llama_rope_yarn": {"rope_scaling": YARN},
    "llama_rope_yarn_options": {
        "rope_parameters": YARN
        | {"beta_fast": 3.0, "beta_slow": 0.1, "truncate": False, "attention_factor": 0.8}
    },
    "llama_dynamic_tied": {
        "rope_scaling": {"type": "dynamic", "factor": 2.0},
        "tie_word_embeddings": True,
        "num_key_value_heads": 6,
        "torch_dtype": "float16",
    },
    "mistral": MISTRAL | {"head_dim": 32, "sliding_window": 128, "torch_dtype": "bfloat16"},
    "phi3": PHI3
    | {
        "sliding_window": None,
        "rope_theta": 250000,
        "intermediate_size": 160,
        "torch_dtype": "bfloat16",
    },
    "qwen2": QWEN2 | {"rms_norm_eps": 1e-6, "sliding_window": 8, "torch_dtype": "bfloat16"},
    "qwen3": QWEN3 | {"head_dim": 48, "rope_scaling": YARN, "tie_word_embeddings": True},
    "smollm3": SMOLLM3 | {"num_hidden_layers": 4, "tie_word_embeddings": True},
    "smollm3_window": SMOLLM3
    | {"no_rope_layers": [0, 1], "use_sliding_window": True, "sliding_window": 9}
    | {"rope_scaling": YARN, "tie_word_embeddings": False},
    "ministral3": MINISTRAL3
    | {
        "head_dim": 64,
        "rope_parameters": YARN
        | {"rope_theta": 1e6, "mscale": 1.0, "mscale_all_dim": 1.0, "llama_4_scaling_beta": 0.25},
    },
    "ministral3_window": MINISTRAL3
    | {
        "head_dim": 16,
        "intermediate_size": 128,
        "sliding_window": 30,
        "rope_parameters": YARN
        | {"rope_theta": 1e3, "mscale": 0.5, "mscale_all_dim": 2.0, "llama_4_scaling_beta": 0.1},
    },
    "gemma3": GEMMA3
    | {"num_hidden_layers": 3, "sliding_window": 20, "sliding_window_pattern": 3}
    | {"query_pre_attn_scalar": 20, "rope_local_base_freq": 100, "tie_word_embeddings": True}
    | {"rope_scaling": {"rope_type": "linear", "factor": 8.0}},
    "gemma3_layer_types": GEMMA3
    | {
        "layer_types": ["full_attention", "sliding_attention"],
        "sliding_window": 65,
        "query_pre_attn_scalar": 48,
        "tie_word_embeddings": False,
        "rope_parameters": {
            "full_attention": YARN | {"rope_theta": 5e4},
            "sliding_attention": {"rope_type": "default", "rope_theta": 500},
        },
    },
}
PROMPT = np.random.RandomState(0).randint(0, 300, 100).tolist()


def convert_to_gemma_norms(tensors, layer_count, draw_gains):
    """Adds the norms of the branches' outputs, and stores each norm's weights less 1."""
    for index in range(layer_count):
        for name in ("post_attention", "pre_feedforward", "post_feedforward"):
            gain = 0.5 if name.startswith("post") else 1
            tensors[f"model.layers.{index}.{name}_layernorm.weight"] = gain * draw_gains()
    for name, value in tensors.items():
        if name.endswith("norm.weight"):
            value -= 1


def draw_tensors(config):
    """Returns float32 tensors by name, with uneven channels as in trained models."""
    random = np.random.RandomState(1)  # The legacy generator's stream never changes.
    hidden, feed_forward = config["hidden_size"], config["intermediate_size"]
    head_size = config.get("head_dim", hidden // config["num_attention_heads"])
    query_size = config["num_attention_heads"] * head_size
    key_size = config["num_key_value_heads"] * head_size

    def draw_gains(size):
        return np.exp(0.3 * random.randn(size))

    def draw_matrix(row_count, column_count):
        values = random.randn(row_count, column_count) / np.sqrt(column_count)
        return values * draw_gains(row_count)[:, None] * draw_gains(column_count)

    tensors = {
        "model.embed_tokens.weight": draw_matrix(config["vocab_size"], hidden),
        "model.norm.weight": draw_gains(hidden),
    }
    if not config.get("tie_word_embeddings"):
        tensors["lm_head.weight"] = draw_matrix(config["vocab_size"], hidden)
    for index in range(config["num_hidden_layers"]):
        layer = {
            "input_layernorm.weight": draw_gains(hidden),
            "post_attention_layernorm.weight": draw_gains(hidden),
            "self_attn.o_proj.weight": draw_matrix(hidden, query_size) / 10,
            "mlp.gate_proj.weight": draw_matrix(feed_forward, hidden),
            "mlp.up_proj.weight": draw_matrix(feed_forward, hidden),
            "mlp.down_proj.weight": draw_matrix(hidden, feed_forward) / 10,
        }
        for name, size in [("q", query_size), ("k", key_size), ("v", key_size)]:
            layer[f"self_attn.{name}_proj.weight"] = draw_matrix(size, hidden)
            if config["model_type"] == "qwen2":
                layer[f"self_attn.{name}_proj.bias"] = random.randn(size)
            if config["model_type"] in ("qwen3", "gemma3_text") and name != "v":
                layer[f"self_attn.{name}_norm.weight"] = draw_gains(head_size)
        if config["model_type"] == "phi3":
            layer["self_attn.qkv_proj.weight"] = np.vstack(
                [layer.pop(f"self_attn.{name}_proj.weight") for name in "qkv"]
            )
            layer["mlp.gate_up_proj.weight"] = np.vstack(
                [layer.pop(f"mlp.{name}_proj.weight") for name in ("gate", "up")]
            )
        tensors |= {f"model.layers.{index}.{name}": value for name, value in layer.items()}
    if config["model_type"] == "gemma3_text":
        convert_to_gemma_norms(tensors, config["num_hidden_layers"], lambda: draw_gains(hidden))
    return {name: value.astype(np.float32) for name, value in tensors.items()}


def write_safetensors(path, tensors, dtype="float32"):
    header, data = {"__metadata__": {"format": "pt"}}, b""
    for name, value in tensors.items():
        is_bfloat16 = dtype == "bfloat16"
        stored = (value.view("<u4") >> 16).astype("<u2") if is_bfloat16 else value.astype(dtype)
        header[name] = {
            "dtype": {"bfloat16": "BF16", "float16": "F16", "float32": "F32", "int8": "I8"}[dtype],
            "shape": value.shape,
            "data_offsets": [len(data), len(data) + stored.nbytes],
        }
        data += stored.tobytes()
    text = json.dumps(header).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + data)


def write_tokenizer(directory):
    """Writes a byte-level BPE tokenizer without merges."""
    printable = [*range(33, 127), *range(161, 173), *range(174, 256)]
    characters = [chr(code) for code in [*printable, *range(256, 512 - len(printable))]]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True}
    vocabulary = {character: index for index, character in enumerate(characters)}
    tokenizer = {
        "added_tokens": [],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": vocabulary, "merges": []},
    }
    (directory / "tokenizer.json").write_text(json.dumps(tokenizer))


def write_checkpoint(directory, changes=None, edit_tensors=None, file_count=1):
    config = BASE_CONFIG | (changes or {})
    directory.mkdir(parents=True)
    (directory / "config.json").write_text(json.dumps(config, indent=2))
    write_tokenizer(directory)
    tensors = draw_tensors(config)
    if edit_tensors:
        edit_tensors(tensors)
    dtype = config.get("torch_dtype", "float32")
    if file_count == 1:
        write_safetensors(directory / "model.safetensors", tensors, dtype)
        return directory
    weight_map = {name: f"part-{i % file_count}.safetensors" for i, name in enumerate(tensors)}
    for file_name in set(weight_map.values()):
        part = {name: tensors[name] for name in tensors if weight_map[name] == file_name}
        write_safetensors(directory / file_name, part, dtype)
    index = {"metadata": {}, "weight_map": weight_map}
    (directory / "model.safetensors.index.json").write_text(json.dumps(index))
    return directory


def run_import(source_directory, output_directory, *options, launcher=()):
    command = [get_binary_path(), "model", "import", source_directory, "--output", output_directory]
    return subprocess.run([*launcher, *command, *options], capture_output=True, text=True)


def import_model(source_directory, output_directory, *options):
    result = run_import(source_directory, output_directory, *options)
    assert result.returncode == 0, result.stderr
    return output_directory


def run_reference(model_directory, prompts, option):
    """Returns the response to each prompt with --logits or --perplexity."""
    lines = "\n".join(json.dumps({"prompt": prompt, "max_tokens": 1}) for prompt in prompts)
    command = (get_binary_path(), "reference", "--model", model_directory, option)
    return [json.loads(line) for line in run_command(*command, input_text=lines).splitlines()]


def compute_rms_difference(left, right):
    return float(np.sqrt(np.mean((np.asarray(left) - np.asarray(right)) ** 2)))
