# A request that got the new mask version in an upgrade could still deliver an invalid call

The developer of mask version 3 (a model) noted it. A request of 0.2.0 or 0.3.0 without a token gets that version, but its stored grammar had no
delivery format and no function names. So nothing validated what its client got: a stream sent a call that broke `maximum`, and JSON that a stop string cut finished with `stop`.

The assigner now rewrites the grammar together with the version. `UpgradeGrammar` recognizes the forms that those releases made, and adds the names and the
kind of content. It leaves other grammars unchanged.

The response options stay as they are, because a stream may already be open, or be served by the last earlier coordinator. Such a request therefore does not hold its calls. Instead,
the sampler validates each call before the token that would release it, and ends the answer with an end token in its place. That parses the answer again
at each token, which was not measured, and concerns only these requests.

The tests are `UpgradedRequestDeliversOnlyValidCallsAndContent` and `UpgradedGrammarHasTheContentKindAndTheNamesOfANewOne` in `src/model/request/delivered_answer_test.cc`.
