# After an upgrade, a chat of release 0.3.0 ended after one word, with `stop`

An independent tester of the masks (a model) found it before the release. The template had `</think>`, the answer began with two newlines, and they were
the stop string. Release 0.3.0 gives the whole answer, and a new request an empty one. This one gave `"\n\nSpray"`.

The [search of leading white space](stop-string-missed-in-leading-whitespace.md) was selected by a response option. The text followed that option, but the stop rule never
saw it, and always searched. A job that a station of 0.3.0 delegated was cut in the same way, and a replay gave other tokens.

The option decides tokens, so it is now one of the inference parameters, and is part of a replay body. Without it, a request keeps the earlier rule.
It is set only if a stop string starts with white space, since both rules agree otherwise. Release 0.3.0 cannot decode it, so such a
request gets a 503 while a coordinator of that release remains, and is not delegated to a peer station that has it.

The tests are `RequestOfAnEarlierVersionKeepsItsStopRule` in `src/model/request/delivered_answer_test.cc`,
`JobWithTheCurrentStopRuleAvoidsAnEarlierVersion` in `src/coordinator/fleet/job_placement_test.cc`, and
`RequestThatAFormerCoordinatorWouldServeDifferentlyIsNotAcknowledged` in `src/coordinator/control/log/upgrade_test.cc`.
