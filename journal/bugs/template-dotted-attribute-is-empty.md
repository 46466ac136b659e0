# Some template constructs silently gave other text than Jinja2

- **Found by.** An independent tester of the text path (a model).
- **How it showed.** `map(attribute='function.name')` gave empty values. `first` and `last` of a mapping, `2.0 == 2`,
  `loop.depth`, the truth of an empty `selectattr` result, `set` inside a block `set`, and `upper` of `ß` differed too.
- **Cause.** The interpreter took a dotted path for one name, and simplified each of the others.
- **Fix.** Each now follows Jinja2, as do `lower` of `İ` and of a final sigma.
- **Later fixes** cover [a result of `select` or `map` that is read twice](template-generator-read-twice.md), and
  [other sigmas and the title case](template-case-differs-from-python.md).
- **Cost.** Templates with these constructs give other prompts than before.
- **Test.** `tests/text/test_template_semantics.py`.
