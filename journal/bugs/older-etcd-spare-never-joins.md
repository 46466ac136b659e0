# A board with an older etcd became a coordinator, and never joined

- **Found by.** An independent tester of the operator's tools (a model).
- **How it showed.** After the voters had moved to etcd 3.5, a spare with 3.4 was approved. Its etcd exited every 5 s, and the status named only the exit code.
- **Cause.** etcd raises the cluster's version to its oldest member's, and refuses an older new member. Nothing compared versions.
- **Fix.** Boards and voters report their etcd's minor version, and `CheckEtcdCanJoin` compares it with the other voters'. Approvals with and without the store, secured spares and takeovers refuse the board. A voter that has become one in another way waits with that reason, and a repair does not remove the last voter of 3.4, which could not return.
- **Cost.** The agent of a blank board or a coordinator runs `etcd --version` when it loads its nodes. A damaged last voter of 3.4 keeps voting, but serves nothing until its etcd is upgraded. Release 0.5.0 reports no version, so its boards are not checked.
- **Test.** `test_board_with_an_older_etcd_becomes_no_coordinator`, `MemberSupervisorTest.VoterWithTheOldestEtcdIsNeitherRemovedNorAdmitted`, `BoardRosterTest.NewVoterNeedsTheEtcdOfAtLeastOneOther`. They run one etcd that reports different versions.
