# Devices that are slow for all coordinators prolong a demotion

- **Found by.** A review of the source (a model).
- **How it showed.** Only in a unit test: the demotion never ended.
- **Cause.** A reinstatement required pings below 0.2 s, without a comparison with the peers.
- **Fix.** Pings count as delayed only if they also take three times as long as a ready peer's.
- **Cost.** None known.
- **Test.** `DemotionRuleTest.PingsThatAreDelayedForAllPreventNoReinstatement`.
