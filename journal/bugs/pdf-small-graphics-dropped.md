# Dots, badges, dotted strikes and bitmap symbols lost their meaning

- **Found by.** An independent tester of the documents (a model), before the release of 0.6.0.
- **How it showed.** Without a mark, a dose with a dotted or wavy strike read as valid. Red, green, filled and empty dots of a compatibility table all became `•`, and a value lost its red badge. In pdfTeX's bitmap fonts, −3 became `=3`.
- **Cause.** Only one long rule was a strike, every small shape was a bullet, only a rectangle was a shading, and every bitmap font was read as Latin-1.
- **Fix.** A row of dots or a thin pattern over the text strikes it out. A dot keeps its fill and its color, unless its item or all other bullets have that color. A round fill that fits its text is a highlight.
  A bitmap font is text only if it has a code that TeX's symbol encoding lacks; otherwise its ambiguous codes are `[unreadable: characters]`.
- **Rejected.** Decoding such a font as symbols. A bold font of which only `=` is used has the same codes.
- **Cost.** That bold `=` is marked too, and the hollow bullets of a nested list become `◦`.
- **Test.** `test_graphics_keep_their_meaning`.
