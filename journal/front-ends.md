# Front-end processes for the coordinator

**Problem.** The coordinator's one thread decides a round of 1,000 clinics, and the transport was 31% of it.
