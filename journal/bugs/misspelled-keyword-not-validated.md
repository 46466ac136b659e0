# A misspelled schema keyword was not validated

- **Found by.** A reader of the manual (a model).
- **How it showed.** A schema with `"maximun": 10` was accepted, and any number passed its validation.
- **Cause.** JSON Schema defines each unknown keyword as an annotation.
- **Fix.** A new request gets a 400 for an annotation that equals a rule except for case, `_` and `-`, or for one edit of a rule of six letters or more. Its value must be valid for that rule, and the rule must be absent.
  A replayed format and the validator still accept it, so stored requests and audits do not change.
- **Cost.** An annotation such as `"formats": "csv"` needs the prefix `x-`.
- **Test.** `StructuredOutputTest.MisspelledKeywordIsRefused`.
