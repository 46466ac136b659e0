# A template could read the result of `select` or `map` twice

- **Found by.** An independent tester of the text path (a model). [The first fix](template-dotted-attribute-is-empty.md) only listed it as a difference.
- **How it showed.** After `{% set g = items|select %}`, a second `g|list` had all elements again, where `transformers` has none. `g|first` consumed nothing, and `g[0]` was defined.
- **Cause.** These filters returned a list. In Jinja2 they return a generator.
- **Fix.** A generator is a type of its own, with one read position for all its copies. It reads its source on demand, so chained filters share that position.
- **Rejected.** Advancing a generator inside `for`. How far Jinja2 has read depends on which members of `loop` the body uses. A read inside that loop or after its `break` gets a 400 instead.
- **Cost.** `length`, `last`, `tojson`, a slice and `+` raise for a generator, as in `transformers`. A template that worked only here needs `|list`.
- **Test.** `tests/text/test_template_semantics.py`, whose 15 cases with a generator fail without the fix.
