# A long unit froze the chat page, and two correct equations got a note

- **Found by.** An independent tester of the audits (a model).
- **How it showed.** An equation with units of 13 and 36 similar letters took 8 s, and 20,000 opening parentheses raised a `RangeError`. `3 tsp * 2 = 2 tbsp` got the note `3 × 2 = 6`, and `Step 2 - 5 * 4 = 20` got `2 − 5 × 4 = −18`.
- **Cause.** Abbreviations were matched with a backtracking regular expression, which also took `tsp` for one of `tbsp`. The parser recursed for each parenthesis, and read a label's dash as a minus.
- **Fix.** A linear search, in which a word of four letters matches only its prefixes; a loop; and no note where a word, a number and a dash precede a further operation.
- **Cost.** `So 10 - 2 * 3 = 5` gets no note. A note, whose own arithmetic is true, still appears where only words explain the result: `half of 10 * 4 = 20`, `6 * 4 = 2 dozen` or `50 cents * 4 = $2`.
- **Test.** `tests/pages/test_calculations.py`.
