# Where the model starts a value that the schema forbids, the mask can give one with another meaning

- **Found by.** Two independent testers of the masks (models).
- **How it showed.** On SmolLM2-135M, `"unsafe"` under an `enum` of `safe` and `dangerous` became `"safe"`. For an integer, the model began
  `"1,200`; the mask dropped the quote, and the model then wrote 1. Both answers ended with `stop`, as they would with release 0.3.0's rule.
- **Cause.** At the first token of a value, the mask replaces a token that the schema forbids, and the model goes on from the replacement.
  It never finishes the value that it meant.
- **Open.** The rules for numbers and for the ends of strings are in [mask-cuts-number-at-separator](mask-cuts-number-at-separator.md). Failing every
  replaced first token would end this, but would also refuse each answer in which the model writes `"Yes"` for `"yes"` or quotes a number,
  which is the mask's main use. Letting the model finish its own value first, and comparing the two, needs a lookahead of many positions, and has not
  been tried.
- **Test.** `ModelValueTest.KnownIssueMaskChoosesAValueThatTheModelDidNotMean`, which is expected to fail.
