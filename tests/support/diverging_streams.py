"""The streams of two stations that each have a copy of one answer."""

import json


def _format_stream(token_ids, text, finish_reason, has_ticket=True):
    update = {"token_ids": token_ids} | ({"ticket": "AA=="} if has_ticket else {})
    name = "continuation" if has_ticket else "resumed"
    chunk = {"choices": [{"delta": {"content": text}, "finish_reason": finish_reason}]}
    return f": {name} {json.dumps(update)}\nid: {len(token_ids)}\ndata: {json.dumps(chunk)}\n\n"


def format_first_stream():
    """It breaks after the tokens 1 and 2, whose text is "a"."""
    return _format_stream([1, 2], "a", None)


def format_resumed_stream(token_ids, has_ticket=True):
    """It ends the answer with the text "b"."""
    return _format_stream(token_ids, "b", "stop", has_ticket) + "data: [DONE]\n\n"


def format_refused_stream():
    """A refused copy sends no continuation."""
    error = {"error": {"code": "request_refused", "message": "the request was refused"}}
    return f"event: error\ndata: {json.dumps(error)}\n\n"
