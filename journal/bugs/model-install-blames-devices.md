# After a model change, one coordinator without the store made every device `rebuilding`

- **Found by.** An independent tester of the operator's tools (a model), before the release of 0.6.0.
- **How it showed.** A running coordinator's card became read-only. `model install` then reported 0 of 5 devices, and `drain --device` failed, although answers continued.
- **Cause.** That coordinator kept the former model, whose shards no device had. The status took a device for `rebuilding` if any coordinator said so.
- **Fix.** A coordinator without the store describes the devices' states and shards only while no coordinator has the store.
- **Cost.** None known. Such a coordinator owns no request.
- **Test.** `StationStatusTest.CoordinatorWithoutTheStoreDescribesTheDevicesOnlyIfNoOtherCan`.
