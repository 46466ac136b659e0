# The chat page put a note beside right calculations

- **Found by.** An independent tester of the documents (a model), at 0813c3b3.
- **How it showed.** `1/2 ha = 5000 m²`, `(120 - 90) / 120 = 25 percent`, `100 x 50 = 0.5 ha`, `Plot 3 200 kg × 2 = 400 kg` and a sum of two lines got a note. A wrong equation in quotation marks got none.
- **Cause.** Each has a reading that the parser lacked. It gave the unit of `1/2 ha` to the denominator.
- **Fix.** The parser has those readings, and a quotation mark ends an equation.
- **Unchanged.** `12 × 0.04 = 1` has no note, because a number of bags is rounded up.
- **Cost.** A result in hectares that is wrong by exactly 10,000, and an equation that starts with a word and a number such as `1 500`, get no note.
- **Test.** `test_differing_results_get_the_exact_one_and_ambiguous_ones_get_nothing`.
