# A strict call was delivered unchecked if the request also had a `response_format`

An independent tester of the text path (a model) found it, with Llama 3.1's call format: `{"dose": 5000}` arrived as a call under `maximum: 100`.

## Cause

The grammar was "a JSON answer or a call". A bare call is also a JSON answer, and passed on that path. The scanner then returned it as a
call, and assumed that the function's schema had been enforced. The validator and the scanner each had their own reading of the answer.

## Fix

At the last token, the sampler runs the same `AnswerParser` as the API, and validates what comes out: each call against the schema of its
function, and the content against the `response_format`. The grammar's root holds the parser's options, and its schemas have names, so a
replay and a peer station check the same. The parser moved from `request/` to `sampling/` for this.

To validate in the API's parser would have needed no move. But that runs on the control loop, at every read, and a schema may take
20 million steps.

## Cost

The grammar has a new root, which is part of mask version 3. A finished answer is validated twice, so its check may take twice the steps.

## Tests

`BareStrictCallIsValidatedInEverySpelling` and `CallOfATruncatedAnswerIsValidated` in `src/model/request/delivered_answer_test.cc`.
