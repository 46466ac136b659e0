# One strict tool turned valid bare calls into content

An independent tester of the text path (a model) found it. With Llama 3.1's format and any strict tool, a compact or indented call arrived as text
with `stop`, also for functions that were not strict.

The mask knows one spelling of a call's start. The scanner rejected all others, because nothing had checked their arguments. The sampler now
[validates each call that the scanner finds](strict-call-skips-schema-with-response-format.md), so the scanner accepts every spelling. A mask for
all spellings is impossible, since the name may follow the arguments. Records of version 0.3.0 were never checked that way, and keep the old rule.

The cost: the mask does not guide a call in another spelling, so wrong arguments there give a 422.

The test is `DeliveredAnswerTest.BareStrictCallIsValidatedInEverySpelling` in `src/model/request/delivered_answer_test.cc`.
