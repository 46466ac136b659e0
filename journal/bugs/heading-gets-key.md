# A heading in a single column gets a key

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** In a list with only a name column, `Upper Valley` and `Lower Valley` got keys without a question.
- **Cause.** Such a row has the same form as `Ana Ruiz`, and a CSV file has no formatting.
- **Failed attempt.** 5eb2f55 asked whenever later rows differed from the first in one word and each had a name below it. People share names in
  just that way: an independent tester of the fix (a model) saw 16 of 20 unsorted lists of 300 generated names stop a script, against 0 of 60 with
  0.3.0. The rule was removed. Limiting it to short lists would have passed the example, and helped no real list.
- **Open.** No rule on the file can tell the two apart: the same bytes can be a list of people. A list of words for places would
  fail in the next language. Asking about every list with one column would stop each script that imports one, and a
  confirmation that always appears is not read. The surplus key goes only to the operator.
- **Test.** `tests/cooperative/test_member_keys.py`, `test_heading_that_is_a_proper_name_gets_no_key`, which is expected to fail.
  `MemberListTest.MembersMayShareANameWithTheFirst` guards against the attempt.

Narrowed in 0.5.0 ([member-revocations](../member-revocations.md)): a name with a word for a group causes a question, so `Upper Valley` gets no key. A heading that is only a proper name, in a list of only names and remarks, still gets one.
