# A stream delivered a strict call before it was validated

An independent tester of the text path (a model) found it. A call with `"dose": 5000` under `maximum: 100` came in event 6 of 8, and the error in
the last. A client that runs each call on arrival had already run it.

The parser released a call at its closing tag, but the validator runs at the last token. The parser now holds the calls of such a request
until that token. If the answer is invalid, their text becomes content, so the user can still see it. A new letter in the stored response
options selects this, so a stream of an older record resumes as it began.

The cost: the first of several calls arrives only with the last, and a cancelled answer shows none.

The tests are `DeliveredAnswerTest.CallIsNotReleasedBeforeItsValidation` in `src/model/request/delivered_answer_test.cc`, and
`test_stream_has_no_call_that_breaks_its_schema` in `tests/api/test_structured_output.py`.
