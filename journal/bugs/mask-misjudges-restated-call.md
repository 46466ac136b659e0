# A different call counted as a restatement, and a restatement as a different call

An independent tester (a model) showed these on stations, with scripted models whose template has no format for calls.

| How it showed | Cause | Fix |
|---|---|---|
| A call with `"11/2"` after one with `"1 1/2"` was dropped. | The comparison removed all white space. | It keeps a space between digits. |
| A call that ended the answer at `5` after one with `50` was dropped. | An unfinished call was compared as a prefix. | The end of the answer ends the last word. |
| A different call in single quotes was dropped. | The search knew only `"name":"`. | It converts the quotes of such a call. |
| A restatement of `"6\" pipe"` got a 422. | An escaped quote counted as the start of a word. | Escaped quotes are skipped. |

**Cost.** A restatement in single quotes gets a 422 if it differs in another spelling too, such as `True`. None of 96 answers of SmolLM2-135M and 360M with tools changed.

**Test.** `RestatementHasTheSameArgumentsInAnySpelling` in `src/model/request/delivered_answer_test.cc`.
