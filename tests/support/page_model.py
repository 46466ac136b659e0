"""The answers that the tests of the chat page need from their model."""

from scripted_model import ScriptedModel

TABLE_ROW = "|" + "Application|" * 6
TABLE_ANSWER = f"## Plan\n{TABLE_ROW}\n|{'-|' * 6}\n{TABLE_ROW}\n```\n{'x' * 90}\n```"
DOSE_ANSWER = "So 218.9 ha * 0.8 L/ha = **1751.2 L** in all."
SINGLE_TOKEN_ANSWERS = [
    *("In April", "3 cm", " **end**", "Another answer"),
    *("one", "two", "three", "Yes", "Hello", "Noted"),
]
PAGE_SCRIPTS = {text: [text] for text in SINGLE_TOKEN_ANSWERS} | {
    # The stream has incomplete rows and an open fence.
    TABLE_ANSWER: [TABLE_ANSWER[start : start + 50] for start in range(0, len(TABLE_ANSWER), 50)],
    DOSE_ANSWER: [DOSE_ANSWER[:30], DOSE_ANSWER[30:]],
    # Each byte is a token, so max_tokens can end the answer inside a character.
    **{text: [bytes([byte]) for byte in text.encode()] for text in ("A小麦", "麦")},
}
PAGE_MODEL = ScriptedModel(PAGE_SCRIPTS.values())
