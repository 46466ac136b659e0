# The mask turned 1,200 kg into 1, and the answer finished with `stop`

An independent tester of the masks (a model) found it in the [fix of extended numbers](mask-appends-digits-to-number.md), before its release.
SmolLM2-135M, greedy, under a closed object of one number: `1,200` became 1, and `3/4` became 3.

## Cause

Every refused byte that cannot be part of a JSON number counted as the number's end. A comma can be that, or a thousands separator,
and nothing at its own position tells which. An unescaped quote cut a string in the same way: `"He said "no"` became `"He said "`.

## Fix

After a number or a string, only a bracket, a comma, a newline or the end of the answer ends the value. Any other byte makes the answer invalid.
If the refused token ends with a number's comma or with a space, the sampler's result is provisional. The owner appends the refused token,
computes its position, and draws the model's next token. A digit after the comma makes the answer invalid. That position is never committed to
the cache, the request log or a standby, so a new owner repeats both steps.

The mask's own white space before a missing property is now a newline, because the model's token after a space would count as part of the value.

## Alternatives that were not built

- **A digit as the best allowed token** as the sign of a separator. That was also so for the 5 that became 500000.
- **The comma as a token of the answer that the text omits.** Each reader of stored tokens would need the grammar.
- **Dropping the comma**, which gave 1200 in release 0.3.0. It also turns the decimal comma of `2,5` into 25.

## Cost

Of 60 greedy requests to SmolLM2-135M with a thousands comma, 19 had been wrong, and 2 remained. But 29 were now invalid, and so was every number with a unit.
A [longer lookahead](mask-chooses-other-value.md) has replaced this one and lets most of them finish; its entry has the figures.

For "The yield was 1 250 kg", the answer is still 1. That is the model's own value: without a mask it writes `1,` and then a member for the unit.

## Tests

`CompleteAnswerHasTheValueThatTheModelWrote` in `src/model/sampling/model_value_test.cc` now draws separators, units, signs and unescaped quotes.
`src/coordinator/engine/engine_lookahead_test.cc` covers block boundaries, a takeover and memory damage during a lookahead.
`test_refused_comma_ends_a_number_unless_a_digit_follows` in `tests/api/test_structured_output.py` compares a station with the reference.
