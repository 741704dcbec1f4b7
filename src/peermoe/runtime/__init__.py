"""Process plumbing shared by the coordinator and the clinic."""
