# The mask added items to an array that the model had closed

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. Under a closed object with only `doses`, the prompt `Convert to JSON: doses = [5], year = 2025` gave
`{"doses": [5, 2025]}` with `stop`. Under `minItems: 1`, the model's `[]` got invented objects.

**Cause.** The model's token was `],`, and only its comma was refused. A replacement had to keep the token through the end of a number or a string, but not through a bracket, so the mask drew `,`.
In the second case, the check at the start of an array or an object read the refused `]` as no value, and let the mask open an item.

**Fix.** A replacement keeps the token through its last accepted `]` or `}`. A vocabulary may lack a token for that text. The replacement is then a start of it, and a lookahead must show the rest.
A `]` in place of an item makes the answer invalid, as it did for numbers and strings.

**Cost.** `[]` under `minItems: 1` and `[{…},]` get a 422.

**Tests.** The seeded `CompleteAnswerHasTheContainerThatTheModelWrote`, `RefusedCommaDoesNotReopenAContainer` and `MaskAddsNoContainerToAnArrayThatTheModelEnds` in `src/model/sampling/model_value_test.cc`.
The test of the step limit in `tests/api/test_structured_output.py` had biased both `[` and `]`, and relied on the mask to replace each `]`. It now biases only `[`.

**Second fix.** An independent tester of the fix (a model) showed that a comma could still replace refused white space or a unit before the bracket, so `[5 kg]` became `[5, 2025]`. Before such a comma,
a lookahead now reads the refused text, and an allowed bracket after it is kept. The test is `RefusedTextBeforeAClosingBracketDoesNotBecomeAComma`.

**A regression of that fix.** A second independent tester of the fix (a model) showed that `["Monday" Tuesday]` became `["Monday"]`, because a weekday is among the ignored words. Ignoring words only after a number then added a member after `[5, 7] kg`. They are now ignored except after a string or a literal, and the same test has both cases.
