# With a strict tool, a call of the unoffered `close_valve` was delivered as `open_valve`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M, under `tool_choice: auto`.

**Cause.** After the start tag of a call, the grammar allows only offered names. They are literal text, which the value guard left to the mask.

**Fix.** The compiler marks the name of each call that is not required, and a refused token there makes the answer invalid.

**Cost.** Such a request gets 422. For a required or named call, the mask still chooses the name.

**Test.** `OptionalCallOfAnUnofferedFunctionIsNotRenamed` in `src/model/request/delivered_answer_test.cc`.
