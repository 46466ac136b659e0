# The lean owner

## The problem

An owner's CPU time lies on each lane's serial chain ([merged-lanes.md](merged-lanes.md)). After [lean-messages.md](lean-messages.md) it was still as long as in 0f04fac, because
the wavefront had raised a layer's replies from 180 to 290.
