# A letter under a MathML root arrives as struck out (open)

- **Found by.** An independent tester of the document readers (a model), before the release of 0.6.0.
- **How it shows.** Chromium's print of 12/√n arrives as `(12)/(√[struck out: _𝑛])`.
- **Cause.** Not traced. It shows with Latin Modern Math and Liberation Serif, and not with the DejaVu fonts or Liberation Sans, so the root's bar probably crosses the letter.
- **Fix.** None was attempted: a change to the detection of struck-out text could hide a real deletion.
- **Test.** The expected failure `test_mathml_radicand_is_not_struck_out` in `tests/pages/test_estimated_layouts.py`.
