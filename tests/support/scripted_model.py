"""A checkpoint that writes given texts. Random weights write neither words nor JSON."""

import json
from itertools import pairwise

import numpy as np

from model_import.checkpoints import import_model, write_checkpoint

HIDDEN_SIZE = 128
END_TOKEN = 256
SUCCESSOR_LOGIT = 60
SELECTION_BIAS = 30  # Below SUCCESSOR_LOGIT, so that it decides only an answer's first token.
CHAT_TEMPLATE = (
    "{% for turn in messages %}{{ turn.role }}: {{ turn.content }}\n{% endfor %}assistant: "
)


def spell_bytes(data):
    """Returns the name that a ByteLevel tokenizer has for the token `data`."""
    printable_bytes = [*range(33, 127), *range(161, 173), *range(174, 256)]
    other_bytes = [byte for byte in range(256) if byte not in printable_bytes]
    return "".join(
        chr(byte if byte in printable_bytes else 256 + other_bytes.index(byte)) for byte in data
    )


class ScriptedModel:
    """A model whose next token depends only on the previous one.

    Each script is the list of an answer's tokens, as strings or bytes, which the end token follows.
    Scripts that share a token share all later ones. After any other token, all are about equally
    probable. As in the presets, the ids below 256 are the bytes.
    """

    def __init__(self, scripts):
        self._token_ids = {bytes([byte]): byte for byte in range(256)} | {b"</s>": END_TOKEN}
        self._successors = {}
        for script in scripts:
            token_ids = [*map(self._add_token, script), END_TOKEN]
            for token_id, successor in pairwise(token_ids):
                if self._successors.setdefault(token_id, successor) != successor:
                    raise ValueError(f"token {token_id} of script {script} has two successors")
        if len(self._successors) >= HIDDEN_SIZE:
            raise ValueError(f"the scripts need fewer than {HIDDEN_SIZE} distinct tokens")

    def _add_token(self, token):
        data = token if isinstance(token, bytes) else token.encode()
        return self._token_ids.setdefault(data, len(self._token_ids))

    def make_bias(self, script):
        """Returns the `logit_bias` that makes the model write `script`."""
        token_id = self._add_token(script[0])
        if token_id not in self._successors:
            raise ValueError(f"the model has no script {script}")
        return {str(token_id): SELECTION_BIAS}

    def _set_weights(self, tensors):
        """Gives each scripted token its own channel, which the layers leave unchanged."""
        embeddings = np.zeros_like(tensors["model.embed_tokens.weight"])
        head = tensors["lm_head.weight"] / 100
        embeddings[:, 0] = 1
        for channel, (token_id, successor) in enumerate(self._successors.items(), start=1):
            embeddings[token_id] = np.eye(HIDDEN_SIZE)[channel]
            head[successor, channel] = SUCCESSOR_LOGIT / np.sqrt(HIDDEN_SIZE)
        for name in tensors:
            if "o_proj" in name or "down_proj" in name:
                tensors[name] /= 10_000
        tensors["model.embed_tokens.weight"] = embeddings
        tensors["model.norm.weight"][:] = 1
        tensors["lm_head.weight"] = head

    def create_model(self, directory, chat_template=CHAT_TEMPLATE):
        """Writes and imports the checkpoint below `directory`, and returns the model's path."""
        config = {
            "num_hidden_layers": 1,
            "hidden_size": HIDDEN_SIZE,
            "num_attention_heads": 4,
            "vocab_size": len(self._token_ids),
            "max_position_embeddings": 8192,
            "eos_token_id": END_TOKEN,
        }
        source = write_checkpoint(directory / "scripted", config, self._set_weights)
        tokenizer = json.loads((source / "tokenizer.json").read_text())
        tokenizer["model"]["vocab"] = {
            spell_bytes(data): token_id for data, token_id in self._token_ids.items()
        }
        (source / "tokenizer.json").write_text(json.dumps(tokenizer))
        (source / "tokenizer_config.json").write_text(json.dumps({"chat_template": chat_template}))
        return import_model(source, directory / "model", "--weight-bits=8")
