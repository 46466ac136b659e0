# A table's next page got headings that no longer applied

- **Found by.** An independent tester of the new readers (a model), before the release of 0.6.0.
- **How it showed.** Doses for maize arrived under `Coffee`, doses in g/ha under kg/ha, and a new price table under the previous table's header.
- **Cause.** The reader copied all leading rows without values from the previous page, subheadings included, and ignored later ones.
- **Fix.** It repeats the header, any later header and the latest subheading. It repeats nothing above a row whose values all have new units, such as `25 kg` and `50 kg`.
- **Cost.** None known.
- **Test.** `test_next_page_repeats_only_the_headings_that_still_apply`.
