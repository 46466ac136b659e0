# A malformed call without tags was delivered as content

An independent tester (a model) found it with a scripted checkpoint in Llama 3's format. `{'name': 'spray', 'parameters': {'dose': 1}}` got status 200 as content.
So did a malformed call whose first member was `id` or `parameters`, and the forms `<function=spray>` and `[spray(dose=1)]`. A valid call beside such text was delivered without it.

## Cause

The search for failed calls knew one spelling: double quotes, with `name` as the first member.

## Fix

An offered function's name now marks a call in any position of an object that has arguments, with any quotes, and in those two forms.

## Cost

Without tags this remains a heuristic. An answer that only quotes such a call gets a 422.

## Test

`StructuredOutputTest.UntaggedCallOfAnOfferedFunctionIsNeverContent`.
