# A call gets a 422 although the mask would have corrected its repeated name

- **Found by.** An independent tester of the fixes to the masks (a model).
- **How it showed.** For a required `merge(file, other)`, SmolLM2-135M writes the name `file` twice. The mask used to deliver `{"file": "a.txt", "other": "b.txt"}`. Of 160 requests aimed at the check, 9 right calls and 4 wrong ones now get a 422 (model-labelled); 46 other requests with tools are unchanged.
- **Cause.** The [check of a repeated name](mask-drops-repeated-argument.md) does not read what follows the replaced name.
- **Fix.** Open; none was tried. The check stays, because without it those four calls are silently wrong. Accepting a value that reappears under the other name would accept `{"dose": 3, "hour": 5}` for two doses.
- **Test.** `KnownIssueRepeatedArgumentIsRejectedAlthoughItsValueWouldBeKept`, which expects the failure.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
