# A heading in a single column gets a key

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** In a list with only a name column, `Upper Valley` and `Lower Valley` got keys without a question.
- **Cause.** Such a row has the same form as `Ana Ruiz`, and a CSV file has no formatting.
- **Failed attempt.** 5eb2f55 asked whenever later rows differed from the first in one word and each had a name below it. People share names in
  just that way: an independent tester of the fix (a model) saw 16 of 20 unsorted lists of 300 generated names stop a script, against 0 of 60 with
  0.3.0. The rule was removed. Limiting it to short lists would have passed the example, and helped no real list.
- **Undecidable.** No rule on the file can tell the two apart: the same bytes can be a list of people. A list of words for places would
  fail in the next language. Asking about every list with one column would stop each script that imports one, and a
  confirmation that always appears is not read. The surplus key goes only to the operator.

Narrowed in 0.5.0 ([member-revocations](../member-revocations.md)): a name with a word for a group causes a question, so `Upper Valley` gets no key.

## The first row (removed)

A list with headings starts with one, and one doubtful row is enough to refuse the list. Rules that would match some person among 300 can therefore apply to the first row alone:
a prefix of place names, capitals, and only one of several name columns. They apply only if that row has no other cells than remarks. The last two first compared it only with the second row,
which refused an existing test's list, whose first member is in capitals. They now need a second such row, and a row of the other form below each.

The lists of this measurement came from Faker 40.92.0, had one column, and went through `key import`. The prefixes were written before it.

| Lists | Refused before | Refused now |
|---|---|---|
| 20 generated names below one heading, for each of Faker's 1,036 names of Colombian municipalities | 751 | 976 |
| Up to 40 generated names without a heading, 100 lists in each of six Spanish, Portuguese, French and English locales | 0 | 0 |

"Before" counts the lists that an earlier rule refused in the same run, nearly all for a heading of one word.

## The limit

The other 60 headings have several words and no known prefix. `Ricardo Palma` is a district of Peru and a person, so the same bytes are a list with a heading and a list without.
Any program either gives that heading a key or asks about an ordinary list.

## The fix

The import now asks. A row with only a name is ambiguous in every list of several rows, so the place prefixes and the rules for the first and the last row are deleted.
The objection above counted an unattended import of a single column as worth an unintended key. A script states its decision once, with `--lines 2-`.

- **Cost.** A list with only names and remarks needs a confirmation or `--lines`. So does one in which a member has no other cell.
- **Tests.** `MemberListTest.ARowWithOnlyANameMayBeAHeading`, and `test_heading_that_looks_like_a_name_gets_no_key` in `tests/cooperative/test_member_keys.py`.
