# The proxy kept sending questions to a peer after its own station had returned.

An independent tester (a model) left one call that was not streamed open at a peer while the station returned. When it ended, new questions went to the peer again.
With steady traffic of such calls, this can repeat after every discovery.

**Cause.** Each request that a peer acknowledged marked the station as dark, also one that had never tried the station.

**Fix.** Only a request that started while the station was not marked sets the mark.

**Test.** `test_late_answer_of_a_peer_does_not_make_the_proxy_leave_its_returned_station`.
