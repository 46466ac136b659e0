# The mask turned an empty list of calls into a call

An independent tester of the clients (a model) found it on stations with SmolLM2-1.7B and 135M. With `tool_choice: "auto"` and a strict function, the model answered "It is raining, so make no calls."
with `<tool_call>[]</tool_call>`, and the client got a call of `open_valve`.

**Cause.** After a start tag, the grammar requires a call, and the mask chooses punctuation. It replaced the `]` by `{"name": "`.

**Fix.** Before a replacement in the head of an optional or a further call, a lookahead must show an offered name or arguments before the first closing bracket or end tag. Otherwise the answer is invalid.

**Rejected.** An empty list in the grammar would deliver the text as content. The rules that keep the mask from starting a call rely on a call after every start tag.

**Cost.** Such an answer gets a 422, where a function without `strict` gives the text as content.

**Test.** `StartTagWithoutACallAddsNoOptionalCall` in `src/model/request/delivered_answer_test.cc`. The model of `RefusedTokenThatEndsTheStartTagKeepsTheCall` had ended after `<tool_call>{`, and now names its function.

**Second fix.** An independent tester of the fix (a model) showed that `<tool_call>No need to apply anything.` still became a call of `apply`, and that `{"arguments": {"name": "Ana"}, "name": "greet"}` now got a 422.
A name in a sentence no longer counts, and arguments before the first `"name"` do. The same test and `ArgumentCalledNameIsNotTheFunctionName` show it.

**Third fix.** A further tester (a model) showed with a scripted model that Chinese prose with the function's name, and `{"reason": "no need to apply", "name": null}`, became calls. A sentence needed ASCII letters and a space, and was recognized only before the first bracket.
A byte outside ASCII now marks a sentence too, a sentence in quotes or parentheses counts, and a null `name` is no call. The first test has these cases. None of 96 answers of SmolLM2-135M and 360M with tools changed.
