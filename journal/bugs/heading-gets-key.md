# Headings in a single column got keys

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** In a list with only a name column, `Upper Valley` and `Lower Valley` got keys without a question.
- **Cause.** Such a row has the same form as `Ana Ruiz`, and a CSV file has no formatting.
- **Fix.** A list that headings divide starts with one, each has a member below it, and they often differ in a single word. A single column
  with that structure is ambiguous, so it needs a confirmation or `--lines`. The rule uses no word of any language.
- **Rejected or wrong.** A list of words for places would fail in the next language. Asking about every list with one column would stop each
  script that imports one, and a confirmation that always appears is not read.
- **Cost.** A list of people gets the question too if its first member shares all words but one with a later member, and no such row
  is the last or is next to another. That is likely in a long, unsorted list; how likely was not measured. A script then needs `--lines 2-`.
- **Open.** The rule is a heuristic. A single heading, or headings without a common word, still get keys, and no rule on the file can
  prevent that: the same bytes can be a list of people. The surplus key goes only to the operator.
- **Test.** `MemberListTest.RowsThatDifferFromTheFirstInOneWordMayBeHeadings`, and in `tests/test_member_keys.py`,
  `test_heading_of_two_words_in_a_single_column_gets_no_key`. `test_headings_without_a_common_word_in_a_single_column_get_no_key` is
  expected to fail.
