# The assigner's own broken link moves a live owner's answers

- **Found by.** A review of the source (a model).
- **How it showed.** It fits an unexplained token gap of 9.8 s beside a flapping link, in which the flapping coordinator planned such moves. That run was not repeated.
- **Cause.** A closed connection marked the peer as dead at once, although the third coordinator still heard it.
- **Fix.** The peer counts as dead only when no connected coordinator reports hearing it, or after 1 s of silence.
- **Cost.** A kill is detected one message later, because each coordinator sends a heartbeat when a connection closes. If the third coordinator is stalled, it takes up to 1 s.
- **Test.** `AssignerTest.AssignerMovesNothingFromAPeerThatTheThirdCoordinatorHears`.
