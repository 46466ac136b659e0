# A new voter discarded its fresh copy, and a recovery started again

An independent tester (a model) found it on a real station with overloaded cores. In a recovery from two broken coordinators, the first new voter declared its data to be
from an earlier epoch. The store lost its quorum, and started another epoch. Nothing was lost.

**Cause.** A voter without a marker takes its epoch from the voters in contact. If the survivor was silent for 450 ms, the first marker got epoch 0.

**Fix.** A new member that has seen a marker of a later epoch writes its first one only while a voter with a marker is in contact.

**Rejected.** Writing the highest epoch that it has seen would let one message of a foreign disk make the current ones obsolete. Waiting for all three voters would
stop a first boot whose third voter fails.

**Cost.** That marker waits for the contact to return.

**Test.** `RecoveryTest.NewVoterWritesNoMarkerOfAnEarlierEpochWhileTheSurvivorIsSilent`.
