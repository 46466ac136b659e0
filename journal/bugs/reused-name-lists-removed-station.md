# A station referred its clients to a removed station whose name was reused

- **Found by.** An independent tester of the fleet (a model), at 0813c3b3.
- **How it showed.** After `cooperative remove south` and `init` of a new south, `/v1/peers` had the removed station's URLs, and `ask` sent it a key and a prompt.
- **Cause.** Health summaries were kept by the station's name.
- **Fix.** They are kept by name and coordinator CA, also when another coordinator forwards them, and only those of the present peer's CA are read.
- **Cost.** During an upgrade, summaries that a coordinator of 0.5.0 forwards are ignored.
- **Rejected.** Erasing the summaries at the removal: a coordinator that learns of it later would forward them again.
- **Test.** `HealthExchangeTest.SuccessorOfARemovedStationInheritsNoSummary`.
