# Some template constructs silently differed from Jinja2

An independent tester of model imports (a model) found it. They were `mapping.items` without a call, printed tuples, `repr` of U+00A0, `{%-` beside Unicode spaces, `set` inside `generation`, and `raise_exception is defined`.

## Cause

The interpreter had no functions as values, one type of sequence, and only ASCII white space.

## Fix

Each now gives Jinja2's text. Printing a method, a view or a range is an error, as are the directives of `strftime_now` that Python treats differently.

## Cost

Prompts of a template that uses these constructs change without a new import.

## Test

`test_construct_matches_jinja2` and `test_output_that_would_differ_from_jinja2_is_refused` in `tests/text/test_template_semantics.py`.
