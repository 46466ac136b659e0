# Where the main job's time goes

## The question

What does the full `peak` take, against the least time that its hardware allows, and what do the nodes do meanwhile? A run needs 20 otherwise idle cores for 20 minutes,
so it ran on a separate machine.
