# A coordinator of 0.3.0 that was down at the acknowledgment still lost or repeated a held call

An independent tester of the masks (a model) found it before the release, with a power cut during an upgrade after which the earlier coordinator started last.

The [first fix](mixed-version-stream-loses-call.md) was a check at submission, and a coordinator that has not been heard counts as upgraded. It could still read the record, by its own rule.

The record now has a field that release 0.3.0 takes for an unknown parameter. That coordinator answers 410 `model_changed` for the request, and the upgraded ones serve it.
The cost is that error, also after a return to 0.3.0. Counting an unheard coordinator as an earlier one would have refused these requests whenever a board is down.

The test is `HeldToolCallsAreAnUnknownParameterForAnEarlierVersion` in `src/coordinator/control/state/store_schema_test.cc`.
