"""Tools that run and check disposable networks: the launcher, fault injection and the history checker."""
