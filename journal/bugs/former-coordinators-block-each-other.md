# In a manual upgrade from 0.2.0 with four or more coordinators, no remaining one could be drained

- **Found by.** An independent tester of the fixes to the registry and to upgrades (a model).
- **How it showed.** After the upgrade of the devices, `drain --coordinator 2` said that coordinator 3 is drained, and the reverse.
  `codedlm resume` changed nothing.
- **Cause.** Former coordinators that have lost their devices stay drained on purpose, and the restart check took any other drain for a restart in progress.
- **Fix.** Two paused coordinators of a former version are no obstacle to each other, unless both are voters. Ignoring every such drain
  would have allowed two voters to restart together.
- **Cost.** None.
- **Test.** `RestartCheckTest.PausedFormerCoordinatorsBlockEachOtherOnlyIfBothAreVoters`.
