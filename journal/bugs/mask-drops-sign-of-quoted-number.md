# A quoted number lost its sign, fraction or magnitude

An independent tester of the masks (a model) found it with SmolLM2-135M: `"-USD 500"` and `"(500)"` became 500, and `"2 milioni"` became 2.

**Cause.** The comparison knew a list of words that change a number, and ignored all other text. Unquoted numbers had a separate list of allowed units.

**Fix.** `ListQuantityTerms` keeps every word and symbol except those of one list, for quoted and unquoted numbers and for dates.

**Cost.** A harmless word that is not listed, as in `"34 goats"`, makes the answer invalid. The first list lacked `pesos`, which refused 8 of 60 amounts, so it now has common currencies.
[The measurements](mask-chooses-other-value.md#cost) have the totals.

**Test.** `AnswerIsInvalidIfAReplacementLeadsToAnotherValue` in `src/model/sampling/model_value_test.cc`.
