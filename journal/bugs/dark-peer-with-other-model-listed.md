# A peer with another model was listed for clients while it was unreachable.

Found by an independent tester (a model). A client that had this list could get a new question answered by the other model. A continuation was refused.

**Cause.** `GET /v1/peers` used the peer's state for delegation. That compares the models of two running engines, and only while the stations are connected.
So the list also lost every peer while the station's own engine was replaced for a re-encoding, and clients then deleted their saved lists.

**Fix.** The health summary, which outlasts a connection, has the digest of the station's model. The list compares those.

**Tests.** `test_dark_peer_with_another_model_is_not_listed`, and `PeerReferralTest.ListFollowsTheModelsWithoutAConnectionOrAnEngine`.
