# A point as the thousands separator divided an option by 1,000

- **Found by.** An independent tester of the boards' environment (a model).
- **How it showed.** `enroll` accepted `request_retention_seconds = 172.000`, which means 172 s, so unread answers would be deleted after three minutes.
- **Cause.** That is a valid TOML float, and an option takes a float with an integer value, such as `3.5e9`.
- **Fix.** Commands refuse such a number in the operator's `station.toml`, and name both readings. Nodes still take it, so a stored configuration keeps starting.
- **Cost.** None.
- **Test.** `EnrollmentTest.PointAsAThousandsSeparatorIsRefused`.
