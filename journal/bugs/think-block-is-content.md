# Ministral's `[THINK]` block was content

The manual listed it as a limit. A draft and the answer were joined without a separator, and a call in the draft was delivered.

## Cause

The reasoning tags were the constants `<think>` and `</think>`.

## Fix

The tags belong to the codec, in [text bundle version 4](../text-bundle-version-4.md). The template selects them, or else the tokenizer's added tokens do.

## Cost

The model must be imported again. If only the tokenizer has the tags, a request with a prefilled opening has no reasoning.

## Test

`AnswerTagsTest.ThinkBlockIsReasoningAndItsCallIsADraft`.
