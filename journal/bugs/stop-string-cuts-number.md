# A stop string turned 12.5 into the valid answer 12

An independent tester (a model) found it with a scripted checkpoint. With a schema for a number and `"stop": "."`, the model's `12.5` was delivered as `12` with the
`finish_reason` `stop`. It needs a number without a wrapper, as in `/v1/completions`.

## Cause

A cut normally leaves invalid JSON. A number is the only JSON value whose prefix is a valid value too.

## Fix

If the answer's text ends in its number, the validator parses the tokens again without the stop strings. Only white space may follow the number there.

## Cost

A number that ends a sentence is refused under `"stop": "."`, because generation ended before the model could write a further digit.

## Test

`StructuredOutputTest.StopStringDoesNotShortenANumber`.
