# An honest reply of scores exceeded the frame limit

- **Found by.** An independent tester of the engine (a model).
- **How it showed.** At k = 1, 80 new tokens after 8,000 cached ones gave replies of 45 MB. Every device was disconnected, and the request was refused.
- **Cause.** The limit on a round's scores ignored that each device sends a k-th of them as one frame.
- **Fix.** The limit depends on k. A larger round fetches the layer instead.
- **Cost.** At a low k, more long contexts fetch their layers.
- **Test.** `RoundScoreCountTest.ShareOfTheLargestRoundFitsOneFrameForEveryCode`.
