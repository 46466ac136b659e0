# Ministral 3's own call format was delivered as content

An independent tester of model imports (a model) found it. `[TOOL_CALLS]close_valve[ARGS]{"field": "north"}` got status 200 with the content `close_valve{"field": "north"}`.

## Cause

The format was unknown, so the model was told to use `<tool_call>`. Its own tags are special tokens, which add no text, so nothing showed that the content was a call.

## Fix

The format is recognized from the template and parsed, with or without `[CALL_ID]`, in [text bundle version 4](../text-bundle-version-4.md). For every bundle, the validator refuses an answer that has more hidden call tokens than calls.

## Cost

An earlier import gets a 422 for such a call until it is imported again. Only scripted weights were run.

## Test

`AnswerTagsTest.MinistralCallsAreCalls`, `RequiredMinistralCallStartsInThePrompt` and `CallWithHiddenTagsIsNeverContent`.
