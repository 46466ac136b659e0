# Ordinary tokens that spelled `</think>` ended the reasoning

An independent tester of model imports (a model) found it. A model that quoted the tag had the rest of its draft delivered as the answer.

## Cause

The decoder searched the text, even if the tag had a token.

## Fix

In [text bundle version 4](../text-bundle-version-4.md), only the token ends reasoning that a token or the prompt opened. If the model spelled the start tag with ordinary tokens, it may spell the end too.

## Cost

The model must be imported again. A model that opens with the token and closes with ordinary ones gives only reasoning.

## Test

`AnswerTagsTest.OnlyItsTokenEndsReasoningThatATokenOpened`.
